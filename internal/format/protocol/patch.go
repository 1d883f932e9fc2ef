package protocol

import "encoding/binary"

const (
	// MaxPieces bounds a Summary at about 1 KiB.
	MaxPieces = 256
	// DigestBytes is how much of a result's SHA-256 a patch has.
	DigestBytes = 16

	// pieceMultiplier is odd, so that no row drops out of a piece's hash.
	pieceMultiplier = 0x9e3779b1
)

// Summary describes the rows that a client holds, in pieces of equal length but for the last. It only lets a
// node guess what to leave out: the client checks the outcome against a digest.
type Summary struct {
	Rows   int
	Pieces []uint32
}

// Run is a stretch of a result that the client holds.
type Run struct {
	// At is its place in the new result, and From that in the client's.
	At, From, Rows int
}

func pieceRows(rows int) int { return max((rows+MaxPieces-1)/MaxPieces, 1) }

// Summarize takes the CRC-32 of each row's encoding.
func Summarize(rowHashes []uint32) *Summary {
	s, size := &Summary{Rows: len(rowHashes)}, pieceRows(len(rowHashes))
	for i, hash := range rowHashes {
		if i%size == 0 {
			s.Pieces = append(s.Pieces, 0)
		}
		s.Pieces[i/size] = s.Pieces[i/size]*pieceMultiplier + hash
	}
	return s
}

// Find looks for the summary's pieces among a result's rows, given as for Summarize. Like rsync it tries every
// offset, so a row that came or went costs only its own piece. Its time is linear, whatever the summary.
func (s *Summary) Find(rowHashes []uint32) (runs []Run) {
	if len(s.Pieces) == 0 {
		return nil
	}
	prefixes, powers := make([]uint32, len(rowHashes)+1), make([]uint32, len(rowHashes)+1)
	powers[0] = 1
	for i, hash := range rowHashes {
		prefixes[i+1], powers[i+1] = prefixes[i]*pieceMultiplier+hash, powers[i]*pieceMultiplier
	}
	size, last := pieceRows(s.Rows), len(s.Pieces)-1
	rowsOf := func(piece int) int { return min(size, s.Rows-piece*size) }
	hashAt := func(at, rows int) uint32 { return prefixes[at+rows] - prefixes[at]*powers[rows] }
	fits := func(piece, at int) bool {
		return piece <= last && at+rowsOf(piece) <= len(rowHashes) && hashAt(at, rowsOf(piece)) == s.Pieces[piece]
	}
	byHash := make(map[uint32]int, len(s.Pieces))
	for piece, hash := range s.Pieces {
		byHash[hash] = piece
	}
	pieceAt := func(at, expected int) (piece int, found bool) {
		if fits(expected, at) {
			return expected, true
		}
		if at+size <= len(rowHashes) {
			if piece, found = byHash[hashAt(at, size)]; found && fits(piece, at) {
				return piece, true
			}
		}
		return last, fits(last, at)
	}

	for at, expected := 0, 0; at < len(rowHashes); {
		piece, found := pieceAt(at, expected)
		if !found {
			at++
			continue
		}
		if n := len(runs) - 1; n >= 0 && piece == expected && runs[n].At+runs[n].Rows == at {
			runs[n].Rows += rowsOf(piece)
		} else {
			runs = append(runs, Run{At: at, From: piece * size, Rows: rowsOf(piece)})
		}
		at, expected = at+rowsOf(piece), piece+1
	}
	return runs
}

// AppendRecipe appends the last field of a patch, which says where the client's rows go among those that were sent.
func AppendRecipe(dst []byte, digest [DigestBytes]byte, runs []Run) []byte {
	recipe, at := digest[:], 0
	for _, run := range runs {
		for _, n := range []int{run.At - at, run.From, run.Rows} {
			recipe = binary.AppendUvarint(recipe, uint64(n))
		}
		at = run.At + run.Rows
	}
	return AppendString(dst, string(recipe))
}

// append appends nothing for nil.
func (s *Summary) append(dst []byte) []byte {
	if s == nil {
		return dst
	}
	fields := binary.AppendUvarint(nil, uint64(s.Rows))
	for _, piece := range s.Pieces {
		fields = binary.LittleEndian.AppendUint32(fields, piece)
	}
	return AppendString(dst, string(fields))
}

// summary is nil at the end of the request.
func (in *input) summary() *Summary {
	if len(in.rest) == 0 {
		return nil
	}
	fields := input{rest: in.take(in.uint())}
	s := &Summary{Rows: fields.place()}
	count := (s.Rows + pieceRows(s.Rows) - 1) / pieceRows(s.Rows)
	if fields.err != nil || len(fields.rest) != 4*count {
		in.fail("a summary's pieces do not fit its number of rows")
		return nil
	}
	for range count {
		s.Pieces = append(s.Pieces, binary.LittleEndian.Uint32(fields.take(4)))
	}
	return s
}
