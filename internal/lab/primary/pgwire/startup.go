package pgwire

import (
	"cmp"
	"crypto/subtle"
	"io"
	"maps"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/lab/primary"
	"github.com/fanlight/fanlight/internal/lab/primary/password"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	loginTime = 30 * time.Second
	// maxLoginBytes bounds a message from a client that has not logged in.
	maxLoginBytes = 4 << 10
)

// reported lists the parameters that a client is told when it connects.
var reported = []string{
	"application_name", "client_encoding", "DateStyle", "default_transaction_read_only", "integer_datetimes", "IntervalStyle",
	"is_superuser", "server_encoding", "server_version", "session_authorization", "standard_conforming_strings", "TimeZone",
}

// start logs the client in. It returns io.EOF if the client only came to cancel a statement.
func (c *conn) start() error {
	if err := c.socket.SetReadDeadline(time.Now().Add(loginTime)); err != nil {
		return err
	}
	c.backend.SetMaxBodyLen(maxLoginBytes)
	for range 3 { // A client may ask for both kinds of encryption first.
		message, err := c.backend.ReceiveStartupMessage()
		switch m := message.(type) {
		case nil:
			return sqlerr.New(sqlerr.ProtocolViolation, "%v", err)
		case *pgproto3.StartupMessage:
			return c.login(m)
		case *pgproto3.CancelRequest:
			if s := c.server.db.Session(int32(m.ProcessID)); s != nil && subtle.ConstantTimeCompare(s.CancelKey[:], m.SecretKey) == 1 {
				s.Cancel()
			}
			return io.EOF
		default:
			c.write([]byte{'N'})
		}
	}
	return io.EOF
}

func (c *conn) login(m *pgproto3.StartupMessage) (err error) {
	if m.ProtocolVersion != pgproto3.ProtocolVersion30 {
		c.send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30})
	}
	user := m.Parameters["user"]
	if err := c.authenticate(user); err != nil {
		return err
	}
	if database := cmp.Or(m.Parameters["database"], user); database != primary.Database {
		return sqlerr.New("3D000", "database %q does not exist: the stand-in has only %q", database, primary.Database)
	}
	c.replication = m.Parameters["replication"] == "database"
	c.session, err = c.server.db.Connect(primary.Client{User: user, Settings: startupSettings(m.Parameters), Replication: c.replication})
	if err != nil {
		return err
	}
	c.backend.SetMaxBodyLen(maxMessageBytes)
	c.send(&pgproto3.AuthenticationOk{})
	for _, name := range reported {
		text, _ := c.session.Setting(name)
		c.send(&pgproto3.ParameterStatus{Name: name, Value: text})
	}
	c.send(&pgproto3.ParameterStatus{Name: "fanlight_run", Value: c.server.run})
	c.send(&pgproto3.BackendKeyData{ProcessID: uint32(c.session.PID), SecretKey: c.session.CancelKey[:]})
	return c.finish(nil)
}

// commandLineSetting matches one setting in the options parameter, which PGOPTIONS fills.
var commandLineSetting = regexp.MustCompile(`(?:-c\s*|--)([^=\s]+)=((?:\\.|\S)*)`)

func startupSettings(parameters map[string]string) map[string]string {
	settings, unescape := maps.Clone(parameters), strings.NewReplacer(`\\`, `\`, `\`, "")
	for _, match := range commandLineSetting.FindAllStringSubmatch(parameters["options"], -1) {
		settings[match[1]] = unescape.Replace(match[2])
	}
	return settings
}

func (c *conn) authenticate(user string) error {
	exchange, err := password.Exchange(cmp.Or(c.server.secrets[user], c.server.db.Secret(user)))
	if err != nil {
		return err
	}
	refusal := sqlerr.New("28P01", "password authentication failed for user %q", user)
	message, err := c.ask(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{password.Mechanism}}, pgproto3.AuthTypeSASL)
	first, ok := message.(*pgproto3.SASLInitialResponse)
	if !ok {
		return cmp.Or(err, refusal)
	}
	challenge, err := exchange.Step(string(first.Data))
	if err != nil {
		return refusal
	}
	message, err = c.ask(&pgproto3.AuthenticationSASLContinue{Data: []byte(challenge)}, pgproto3.AuthTypeSASLContinue)
	proof, ok := message.(*pgproto3.SASLResponse)
	if !ok {
		return cmp.Or(err, refusal)
	}
	signature, err := exchange.Step(string(proof.Data))
	if err != nil || !exchange.Valid() {
		return refusal
	}
	c.send(&pgproto3.AuthenticationSASLFinal{Data: []byte(signature)})
	return nil
}

func (c *conn) ask(question pgproto3.BackendMessage, authType uint32) (pgproto3.FrontendMessage, error) {
	c.send(question)
	if err := cmp.Or(c.flush(), c.backend.SetAuthType(authType)); err != nil {
		return nil, err
	}
	return c.receive(loginTime)
}
