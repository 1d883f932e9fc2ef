package physical

// What follows a record's header, as xlogrecord.h defines it: a tag for each page that it names, some other tags,
// the pages' images and data, and last its own data.
const (
	// One of the last two ends the tags.
	lastPageTag, topTransactionTag, originTag, longDataTag, shortDataTag = 32, 252, 253, 254, 255
	// A page's flags, and those of its image.
	hasImage, sameFile  = 0x10, 0x80
	hasHole, compressed = 0x01, 0x1C
)

// fields reads a record's bytes in order. Past their end it gives zeros, and is short.
type fields struct {
	rest  []byte
	short bool
}

func (f *fields) take(n int) (taken []byte) {
	if n > len(f.rest) {
		f.rest, f.short = nil, true
		return nil
	}
	taken, f.rest = f.rest[:n], f.rest[n:]
	return taken
}

func (f *fields) number(bytes int) (n uint64) {
	for i, b := range f.take(bytes) {
		n |= uint64(b) << (8 * i)
	}
	return n
}

// File is where a relation of one database is stored.
type File struct{ Tablespace, Number uint32 }

// body is what a whole record holds, as far as it matters here. Its data is short if it is malformed.
type body struct {
	// These are about the page with the number zero, if it names one.
	database uint32
	file     File
	pageData []byte

	data      fields
	hasOrigin bool
}

func (r record) body() (b body) {
	f := fields{rest: r[recordHeader:]}
	var imageBytes, pageBytes, otherBytes, dataBytes int
	for len(f.rest) > imageBytes+pageBytes+otherBytes+dataBytes {
		switch tag := f.number(1); {
		case tag == shortDataTag:
			dataBytes = int(f.number(1))
		case tag == longDataTag:
			dataBytes = int(f.number(4))
		case tag == topTransactionTag:
			f.take(4)
		case tag == originTag:
			b.hasOrigin = f.number(2) != 0
		case tag == 0:
			var place fields
			imageBytes, pageBytes, place.rest = f.page()
			b.file.Tablespace, b.database, b.file.Number = uint32(place.number(4)), uint32(place.number(4)), uint32(place.number(4))
			f.short = f.short || place.short
		case tag <= lastPageTag:
			image, data, _ := f.page()
			otherBytes += image + data
		default:
			return body{data: fields{short: true}}
		}
	}
	f.take(imageBytes)
	b.pageData = f.take(pageBytes)
	f.take(otherBytes)
	b.data = fields{f.rest, f.short || len(f.rest) != dataBytes}
	return b
}

// page reads what follows a page's tag. The place of its file is missing if it is that of the page before.
func (f *fields) page() (imageBytes, dataBytes int, place []byte) {
	flags := f.number(1)
	dataBytes = int(f.number(2))
	if flags&hasImage != 0 {
		imageBytes = int(f.number(2))
		f.take(2) // where its hole is
		if info := f.number(1); info&hasHole != 0 && info&compressed != 0 {
			f.take(2) // the hole's length
		}
	}
	if flags&sameFile == 0 {
		place = f.take(12)
	}
	f.take(4) // the page's number
	return imageBytes, dataBytes, place
}
