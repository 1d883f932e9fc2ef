//go:build ignore

// This program writes a file such as icu78.gz from the ICU library that pkg-config finds. icu.go describes the format.
package main

// #cgo pkg-config: icu-i18n icu-uc
// #include <unicode/uchar.h>
// #include <unicode/ucol.h>
// #include <unicode/ucoleitr.h>
// #include <unicode/uset.h>
//
// // ICU's functions are macros for names with its version, which cgo cannot call.
// static UErrorCode status;
// static int failed(void) { return U_FAILURE(status); }
// static int locales(void) { return ucol_countAvailable(); }
// static const char *locale(int i) { return ucol_getAvailable(i); }
// static int assigned(int c) { return u_charType(c) != U_UNASSIGNED && u_charType(c) != U_SURROGATE && u_charType(c) != U_PRIVATE_USE_CHAR; }
// static UCollator *collator(const char *name) { return ucol_open(name, &status); }
//
// static int plain(UCollator *c, UCollator *root) {
//   UErrorCode ignored = U_ZERO_ERROR;
//   for (int a = UCOL_FRENCH_COLLATION; a <= UCOL_NUMERIC_COLLATION; a++)
//     if (ucol_getAttribute(c, a, &status) != ucol_getAttribute(root, a, &status)) return 0;
//   return ucol_getReorderCodes(c, NULL, 0, &ignored) == 0;
// }
//
// static USet *contractions(UCollator *c) {
//   USet *set = uset_openEmpty();
//   ucol_getContractionsAndExpansions(c, set, NULL, 1, &status);
//   return set;
// }
// static int item(USet *set, int i, UChar *text, int capacity) {
//   UChar32 first, last;
//   return i < uset_getItemCount(set) ? uset_getItem(set, i, &first, &last, text, capacity, &status) : -1;
// }
//
// static int elements(UCollator *c, UChar *text, int length, uint32_t *out) {
//   UCollationElements *e = ucol_openElements(c, text, length, &status);
//   int n = 0;
//   for (int32_t element; (element = ucol_next(e, &status)) != UCOL_NULLORDER;) out[n++] = element;
//   ucol_closeElements(e);
//   return n;
// }
import "C"

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"unicode"
	"unicode/utf16"
)

// weigh gives the fields of a record's weights: at each level, the bytes other than zero.
func weigh(collator *C.UCollator, text string) string {
	units := utf16.Encode([]rune(text))
	var elements [256]C.uint32_t
	var levels [3][]byte
	for _, e := range elements[:C.elements(collator, (*C.UChar)(&units[0]), C.int(len(units)), &elements[0])] {
		levels[0] = append(levels[0], byte(e>>24), byte(e>>16))
		levels[1] = append(levels[1], byte(e>>8))
		levels[2] = append(levels[2], byte(e&0x3f)) // The top bits mark case or a continuation.
	}
	fields := ""
	for _, level := range levels {
		fields += strings.ReplaceAll(string(level), "\x00", "") + "\x00"
	}
	return fields
}

func contractions(collator *C.UCollator) (list []string) {
	set := C.contractions(collator)
	for i := 0; ; i++ {
		var units [64]uint16
		length := C.item(set, C.int(i), (*C.UChar)(&units[0]), C.int(len(units)))
		if length < 0 {
			return list
		}
		// ICU marks the boundaries of scripts with sequences that start with a noncharacter.
		if length > 0 && units[0] != 0xfdd0 && units[0] != 0xfdd1 {
			list = append(list, string(utf16.Decode(units[:length])))
		}
	}
}

func main() {
	root := C.collator(C.CString(""))
	sequences := []string{"\ufffe", "\uffff"}
	for r := rune(1); r <= unicode.MaxRune; r++ {
		if C.assigned(C.int(r)) != 0 {
			sequences = append(sequences, string(r))
		}
	}
	sequences = append(sequences, contractions(root)...)
	var out bytes.Buffer
	out.WriteString("root\x00")
	rootWeights := map[string]string{}
	for _, s := range sequences {
		rootWeights[s] = weigh(root, s)
		out.WriteString(s + "\x00" + rootWeights[s])
	}
	for i := range C.locales() {
		collator, name := C.collator(C.locale(i)), strings.ToLower(C.GoString(C.locale(i)))
		if C.plain(collator, root) == 0 || strings.HasSuffix(name, "posix") {
			out.WriteString("\x00!" + name + "\x00")
			continue
		}
		out.WriteString("\x00" + name + "\x00")
		for _, s := range slices.Concat(sequences, contractions(collator)) {
			if fields := weigh(collator, s); fields != rootWeights[s] {
				out.WriteString(s + "\x00" + fields)
			}
		}
	}
	var packed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&packed, gzip.BestCompression)
	if _, err := writer.Write(out.Bytes()); err != nil || writer.Close() != nil || C.failed() != 0 {
		log.Fatal("ICU or the compression failed: ", err)
	}
	if err := os.WriteFile(fmt.Sprintf("icu%d.gz", C.U_ICU_VERSION_MAJOR_NUM), packed.Bytes(), 0o644); err != nil {
		log.Fatal(err)
	}
}
