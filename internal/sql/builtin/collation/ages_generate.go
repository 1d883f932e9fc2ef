//go:build ignore

// This program writes ages.txt from the ICU library that pkg-config finds. words.go describes the format.
package main

// #cgo pkg-config: icu-uc
// #include <unicode/uchar.h>
// #include <unicode/uscript.h>
//
// static int age(int c) { UVersionInfo v; u_charAge(c, v); return 10 * v[0] + v[1]; }
// static int alike(int c) {
//   int word = u_getIntPropertyValue(c, UCHAR_WORD_BREAK), attaches = word == U_WB_EXTEND || u_charType(c) == U_FORMAT_CHAR;
//   if (u_isdigit(c)) return 0x660;
//   if (!u_isUAlphabetic(c)) return attaches ? 0x301 : 0;
//   if (u_getIntPropertyValue(c, UCHAR_SCRIPT) == USCRIPT_HAN) return 0x65e5;
//   if (attaches) return 0x93f;
//   if (word != U_WB_ALETTER && word != U_WB_HEBREW_LETTER && u_getIntPropertyValue(c, UCHAR_LINE_BREAK) != U_LB_COMPLEX_CONTEXT) return 0x65e5;
//   return u_charType(c) == U_MODIFIER_LETTER && !u_hasBinaryProperty(c, UCHAR_CASED) ? 0x2bb : 0x627;
// }
import "C"

import (
	"fmt"
	"log"
	"os"
	"unicode"
)

func main() {
	kind := func(r rune) [2]C.int { return [2]C.int{C.age(C.int(r)), C.alike(C.int(r))} }
	var out []byte
	for first, last := rune(0), rune(0); first <= unicode.MaxRune; first = last + 1 {
		k := kind(first)
		for last = first; last < unicode.MaxRune && kind(last+1) == k; {
			last++
		}
		if k[0] > 100 && k[1] != 0 {
			out = fmt.Appendf(out, "%x %x %d %x\n", first, last, k[0], k[1])
		}
	}
	if err := os.WriteFile("ages.txt", out, 0o644); err != nil {
		log.Fatal(err)
	}
}
