package value

import (
	"strings"
	"time"
)

const maxMomentFields = 25

// fieldShape is what a piece of a date and time looks like, before its meaning is known.
type fieldShape uint8

const (
	numberShape fieldShape = iota // digits, perhaps with one point
	clockShape                    // digits with colons
	joinedShape                   // parts with separators: a date, a zone's name, or a time with an offset
	offsetShape                   // a sign and digits
	wordShape                     // letters, perhaps after a sign
)

type momentField struct {
	shape fieldShape
	text  string
}

func among(set string) func(byte) bool {
	return func(c byte) bool { return isDigit(c) || strings.IndexByte(set, c) >= 0 }
}

func alphaOrAmong(set string) func(byte) bool {
	return func(c byte) bool { return isAlpha(c) || among(set)(c) }
}

func startsWithOne(s, set string) bool { return s != "" && strings.IndexByte(set, s[0]) >= 0 }

// splitMoment cuts text in lower case into fields where PostgreSQL does. They must fit in room
// bytes, with one more for each.
func splitMoment(s string, room int) (fields []momentField, ok bool) {
	for s != "" {
		var f momentField
		switch c := s[0]; {
		case isDigit(c):
			f, s = cutNumeric(s)
		case c == '.':
			digits, rest := cutWhile(s[1:], isDigit)
			f, s = momentField{numberShape, "." + digits}, rest
		case isAlpha(c):
			f, s = cutWord(s)
		case c == '+' || c == '-':
			body := skipSpace(s[1:])
			if f.text, s = cutWhile(body, isAlpha); f.text != "" {
				f.shape = wordShape
			} else if f.text, s = cutWhile(body, among(":.-")); f.text != "" && isDigit(body[0]) {
				f.shape = offsetShape
			} else {
				return nil, false
			}
			f.text = string(c) + f.text
		case isSpace(c) || '!' <= c && c <= '~':
			s = s[1:]
			continue
		default:
			return nil, false
		}
		if room -= len(f.text) + 1; room < 0 || len(fields) == maxMomentFields {
			return nil, false
		}
		fields = append(fields, f)
	}
	return fields, true
}

func cutNumeric(s string) (f momentField, rest string) {
	_, rest = cutWhile(s, isDigit)
	switch {
	case startsWithOne(rest, ":"):
		f.shape = clockShape
		_, rest = cutWhile(rest, among(":."))
	case startsWithOne(rest, "-/."):
		separator := rest[:1]
		digits, after := cutWhile(rest[1:], isDigit)
		switch f.shape = joinedShape; {
		case digits == "":
			_, rest = cutWhile(after, alphaOrAmong(separator))
		case startsWithOne(after, separator):
			_, rest = cutWhile(after, among(separator))
		case separator == ".":
			f.shape, rest = numberShape, after
		default:
			rest = after
		}
	}
	f.text = s[:len(s)-len(rest)]
	return f, rest
}

func cutWord(s string) (f momentField, rest string) {
	word, rest := cutWhile(s, isAlpha)
	if _, known := momentWords[word]; startsWithOne(rest, "-/.") || !known && startsWithOne(rest, "+0123456789") {
		word, rest = cutWhile(s, alphaOrAmong("+-/_.:"))
		return momentField{joinedShape, word}, rest
	}
	return momentField{wordShape, word}, rest
}

// wordKind is what a word means in a date and time.
type wordKind uint8

const (
	fillerWord wordKind = iota
	monthWord
	weekdayWord
	meridiemWord
	eraWord
	timeMarkWord
	midnightWord
	specialWord // epoch and the infinities
	labelWord   // names a field, which no input may do
	refusedWord
)

type momentWord struct {
	kind   wordKind
	number int
}

var momentWords = func() map[string]momentWord {
	words := map[string]momentWord{
		"am": {meridiemWord, 0}, "pm": {meridiemWord, 12}, "ad": {eraWord, 0}, "bc": {eraWord, 1}, "sept": {monthWord, 9},
		"epoch": {specialWord, 0}, "infinity": {specialWord, 1}, "+infinity": {specialWord, 1}, "-infinity": {specialWord, -1},
	}
	for kind, list := range map[wordKind]string{
		fillerWord: "at on", timeMarkWord: "t", midnightWord: "allballs", labelWord: "d dow doy h isodow isoyear m mm s y",
		refusedWord: "now today tomorrow yesterday j jd julian dst",
		weekdayWord: "sun sunday mon monday tue tues tuesday wed weds wednesday thu thur thurs thursday fri friday sat saturday",
	} {
		for word := range strings.FieldsSeq(list) {
			words[word] = momentWord{kind: kind}
		}
	}
	for month := time.January; month <= time.December; month++ {
		name := strings.ToLower(month.String())
		words[name], words[name[:3]] = momentWord{monthWord, int(month)}, momentWord{monthWord, int(month)}
	}
	return words
}()
