//go:build ignore

// This program writes traits.txt from the ICU library that pkg-config finds. traits.go describes the format.
package main

// #cgo pkg-config: icu-uc
// #include <unicode/uchar.h>
//
// static int age(int c) { UVersionInfo v; u_charAge(c, v); return 10 * v[0] + v[1]; }
// static const char *category(int c) {
//   return u_getPropertyValueName(UCHAR_GENERAL_CATEGORY, u_charType(c), U_SHORT_PROPERTY_NAME);
// }
import "C"

import (
	"fmt"
	"log"
	"os"
	"strings"
	"unicode"
)

// describe gives a line without its range, or nothing for a character that is not assigned.
func describe(r rune) string {
	category, properties := C.GoString(C.category(C.int(r))), "+"
	switch {
	case category == "Cn" || category == "Cs":
		return ""
	case strings.Contains("MPS", category[:1]) || category == "Lm" || category == "Lo":
		category = category[:1]
	}
	for i, property := range []C.UProperty{C.UCHAR_ALPHABETIC, C.UCHAR_UPPERCASE, C.UCHAR_LOWERCASE} {
		if C.u_hasBinaryProperty(C.UChar32(r), property) != 0 {
			properties += "aul"[i : i+1]
		}
	}
	age := max(100, C.age(C.int(r)))
	if age == 121 { // The libraries of Unicode 12 have its one later character.
		age = 120
	}
	return fmt.Sprint(age, " ", category, strings.TrimSuffix(properties, "+"))
}

func main() {
	var out []byte
	for first, last := rune(0), rune(0); first <= unicode.MaxRune; first = last + 1 {
		line := describe(first)
		for last = first; last < unicode.MaxRune && describe(last+1) == line; {
			last++
		}
		if line != "" {
			out = fmt.Appendf(out, "%x %x %s\n", first, last, line)
		}
	}
	if err := os.WriteFile("traits.txt", out, 0o644); err != nil {
		log.Fatal(err)
	}
}
