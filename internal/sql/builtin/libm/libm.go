// Package libm gives the C library's mathematical functions. PostgreSQL calls them too, and Go's own
// often differ in the last digit.
package libm

// #cgo LDFLAGS: -lm
// #include <math.h>
import "C"

// Functions holds the functions of one argument, under their names in SQL.
var Functions = map[string]func(float64) float64{
	"exp":   func(x float64) float64 { return float64(C.exp(C.double(x))) },
	"ln":    func(x float64) float64 { return float64(C.log(C.double(x))) },
	"log10": func(x float64) float64 { return float64(C.log10(C.double(x))) },
	"cbrt":  Cbrt,
	"sin":   Sin,
	"cos":   Cos,
	"tan":   func(x float64) float64 { return float64(C.tan(C.double(x))) },
	"asin":  Asin,
	"acos":  func(x float64) float64 { return float64(C.acos(C.double(x))) },
	"atan":  func(x float64) float64 { return float64(C.atan(C.double(x))) },
}

// Unbounded holds more of them. PostgreSQL passes on their infinities and zeros, where for the others it fails.
var Unbounded = map[string]func(float64) float64{
	"sinh":  func(x float64) float64 { return float64(C.sinh(C.double(x))) },
	"cosh":  func(x float64) float64 { return float64(C.cosh(C.double(x))) },
	"tanh":  func(x float64) float64 { return float64(C.tanh(C.double(x))) },
	"asinh": func(x float64) float64 { return float64(C.asinh(C.double(x))) },
	"acosh": func(x float64) float64 { return float64(C.acosh(C.double(x))) },
	"atanh": func(x float64) float64 { return float64(C.atanh(C.double(x))) },
	"erf":   func(x float64) float64 { return float64(C.erf(C.double(x))) },
	"erfc":  func(x float64) float64 { return float64(C.erfc(C.double(x))) },
	"cot":   func(x float64) float64 { return 1 / float64(C.tan(C.double(x))) },
}

// Pow is x to the power of y.
func Pow(x, y float64) float64 { return float64(C.pow(C.double(x), C.double(y))) }

// Atan2 is the angle of the point x, y.
func Atan2(y, x float64) float64 { return float64(C.atan2(C.double(y), C.double(x))) }

// Sin is the sine.
func Sin(x float64) float64 { return float64(C.sin(C.double(x))) }

// Cos is the cosine.
func Cos(x float64) float64 { return float64(C.cos(C.double(x))) }

// Asin is the inverse of Sin.
func Asin(x float64) float64 { return float64(C.asin(C.double(x))) }

// Cbrt is the cube root.
func Cbrt(x float64) float64 { return float64(C.cbrt(C.double(x))) }

// Hypot is the distance of the point x, y.
func Hypot(x, y float64) float64 { return float64(C.hypot(C.double(x), C.double(y))) }
