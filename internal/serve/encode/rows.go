package encode

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const bytesPerPause = 4 << 10

// Hash equals protocol.Hash of what a client holds after a reset to this result.
func Hash(result *delivery.Result) uint32 {
	buf := appendHeading(make([]byte, 0, 512), result)
	hash, unpaused := crc32.ChecksumIEEE(buf), 0
	for _, row := range result.Rows {
		buf = appendRow(buf[:0], row, result.Output)
		hash = crc32.Update(hash, crc32.IEEETable, buf)
		if unpaused += len(buf); unpaused >= bytesPerPause && result.Pause != nil {
			result.Pause()
			unpaused = 0
		}
	}
	return hash
}

// appendHeading appends all of a result but its rows.
func appendHeading(dst []byte, result *delivery.Result) []byte {
	return appendCount(appendColumns(dst, result), len(result.Rows))
}

func appendColumns(dst []byte, result *delivery.Result) []byte {
	dst = appendCount(dst, len(result.Columns))
	for _, column := range result.Columns {
		dst = protocol.AppendColumn(dst, protocol.Column{Name: column.Name, Type: column.Type.ColumnName()})
	}
	return dst
}

// appendEdit appends nothing if the edit does not show.
func appendEdit(dst []byte, edit *delivery.Edit, output []int) []byte {
	switch {
	case edit.Old == "":
		return appendRow(appendCount(append(dst, byte(protocol.EditInsert)), edit.To), edit.New, output)
	case edit.New == "":
		return appendCount(append(dst, byte(protocol.EditRemove)), edit.From)
	}
	return appendChange(dst, edit, output)
}

func appendChange(dst []byte, edit *delivery.Edit, output []int) []byte {
	start := len(dst)
	dst = appendCount(appendCount(append(dst, byte(protocol.EditChange)), edit.From), edit.To)
	cells := len(dst)
	for i, column := range output {
		if edit.Old.Cell(column) != edit.New.Cell(column) {
			dst = appendCell(appendCount(dst, i+1), edit.New.Value(column))
		}
	}
	if len(dst) == cells && edit.From == edit.To {
		return dst[:start]
	}
	return append(dst, protocol.EndOfList)
}

func appendRow(dst []byte, row value.Row, output []int) []byte {
	dst = appendCount(dst, len(output))
	for _, column := range output {
		dst = appendCell(dst, row.Value(column))
	}
	return dst
}

// appendCell prints a value in place. It leaves one byte for the length, and makes room afterwards
// in the rare case that it needs more.
func appendCell(dst []byte, v value.Value) []byte {
	start := len(dst)
	dst = append(dst, 0)
	if v.IsNull() {
		return dst
	}
	dst = value.AppendText(dst, v)
	var scratch [binary.MaxVarintLen64]byte
	length := appendCount(scratch[:0], len(dst)-start)
	if len(length) == 1 {
		dst[start] = length[0]
		return dst
	}
	return slices.Replace(dst, start, start+1, length...)
}

func appendCount(dst []byte, n int) []byte { return binary.AppendUvarint(dst, uint64(n)) }
