package wal

// The layout of an insert into a heap, from xlogrecord.h, heapam_xlog.h, bufpage.h and htup_details.h.
const (
	managerHeap = 10
	heapKinds   = 0x70
	heapInsert  = 0x00
	// insertBytes is the size of the record's main data, which starts with the row's line number.
	insertBytes = 3

	blockHasImage   = 0x10
	blockHasData    = 0x20
	imageHasHole    = 0x01
	imageCompressed = 0x1C

	sharedTablespace = 1664
	pageLinesAt      = 24
	lineOffsetMask   = 0x7FFF
	// A row's header ends with the offset of its values. A record leaves out all but the last 5 bytes.
	rowHeaderBytes    = 23
	loggedHeaderBytes = 5
)

func isInsert(record []byte) bool {
	manager, kind := kindOf(record)
	return manager == managerHeap && kind&heapKinds == heapInsert
}

// mayAddSettings reports whether an insert may be of settings for every role in the Database. That
// is the only row of a shared catalog that starts with the database or zero, and then zero.
func (s *Server) mayAddSettings(record []byte) bool {
	f := fields{rest: record[recordHeaderBytes:]}
	block := f.take(4)
	flags, dataBytes, imageBytes, imageFlags := block[1], int(order.Uint16(block[2:])), 0, byte(0)
	if flags&blockHasImage != 0 {
		image := f.take(5)
		if imageBytes, imageFlags = int(order.Uint16(image)), image[4]; imageFlags&imageHasHole != 0 && imageFlags&imageCompressed != 0 {
			f.take(2)
		}
	}
	if f.number() != sharedTablespace {
		return false
	}
	f.take(len(f.rest) - imageBytes - dataBytes - insertBytes)
	image, row, line := fields{rest: f.take(imageBytes)}, fields{rest: f.take(dataBytes)}, int(order.Uint16(f.take(insertBytes)))
	switch {
	case flags&blockHasData != 0:
		row.take(int(row.take(loggedHeaderBytes)[loggedHeaderBytes-1]) - rowHeaderBytes)
	case imageFlags&imageCompressed != 0:
		return true
	default:
		// The image leaves out the page's free space, which lies between the lines and the rows.
		row = image
		image.take(pageLinesAt + 4*(line-1))
		row.take(int(image.number()&lineOffsetMask) - (int(s.PageBytes) - imageBytes) + rowHeaderBytes - 1)
		row.take(int(row.take(1)[0]) - rowHeaderBytes)
	}
	database, role := row.number(), row.number()
	return role == 0 && (database == 0 || database == s.Database) || f.short || image.short
}
