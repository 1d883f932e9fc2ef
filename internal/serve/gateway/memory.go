package gateway

import (
	"crypto/tls"
	"reflect"
	"unsafe"

	"github.com/fanlight/fanlight/internal/base/prefetch"
)

// Memory implements delivery.Resident.
func (c *connection) Memory() []prefetch.Span { return c.memory[:] }

// noteMemory comes after the handshakes, and before anything else can write to the connection.
func (c *connection) noteMemory() {
	c.memory[0] = prefetch.Bytes(c, unsafe.Offsetof(c.socket)+unsafe.Offsetof(c.socket.parking))
	if conn, ok := c.stream.(*tls.Conn); ok {
		c.memory[1] = prefetch.Of(conn)
		c.memory[2], c.memory[3] = cipherMemory(conn)
	}
}

// cipherMemory finds the keys that seal a connection's output, and what wraps them. Waiting for those takes
// longer than using them. Only their addresses are taken, so another crypto/tls can cost only that time.
func cipherMemory(conn *tls.Conn) (wrapper, keys prefetch.Span) {
	cipher := field(field(reflect.ValueOf(conn), "out"), "cipher")
	return prefetch.Behind(cipher), prefetch.Behind(field(cipher, "aead"))
}

// field gives a field of the struct that v is or leads to, or the zero Value.
func field(v reflect.Value, name string) reflect.Value {
	for v.Kind() == reflect.Interface || v.Kind() == reflect.Pointer {
		v = v.Elem()
	}
	if v.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return v.FieldByName(name)
}
