package collation

import (
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// These mark a library whose classes are known only in part: its release is not known, or it has rules of its own.
const unknownRelease, ownRules = "+", "?"

// PatternLettersOf gives a collation's rules for regular expressions.
func PatternLettersOf(c catalog.Collation) Letters {
	major, minor := parseVersion(c.Version)
	_, knownICU := icuReleases[c.Version]
	switch libc := c.Provider != "icu" && c.Provider != "builtin"; {
	case libc && (strings.Contains(c.CType+c.Locale, "_ET") || strings.Contains(c.CType+c.Locale, "_ER")): // Most of these have a further space.
		return lettersOf(c, ownRules)
	case c.Version == "":
		return lettersOf(c, unknownRelease)
	case libc && (major != 2 || minor < 26), c.Provider == "icu" && !knownICU && icuReleaseOf(c.Version).unicode == oldestUnicode:
		return lettersOf(c, ownRules)
	case libc && minor > lastGlibc, c.Provider == "icu" && !knownICU, c.Provider == "builtin" && major > 18:
		return lettersOf(c, unknownRelease)
	}
	return lettersOf(c, "")
}

// Class is a named set of characters in a regular expression, such as alpha.
type Class struct {
	// Ranges holds the first and the last character of each run of members, in order.
	Ranges [][2]rune
	// Doubtful, if set, matches the characters beyond ASCII that the library may class otherwise.
	Doubtful func(rune) bool
}

// Has reports whether a character is a member.
func (c *Class) Has(r rune) bool {
	i, _ := slices.BinarySearchFunc(c.Ranges, r, func(run [2]rune, r rune) int { return int(run[1] - r) })
	return i < len(c.Ranges) && c.Ranges[i][0] <= r
}

// fixedClasses are the same in every locale.
var fixedClasses = map[string]*Class{
	"ascii":  {Ranges: [][2]rune{{0, 0x7f}}},
	"blank":  {Ranges: [][2]rune{{'\t', '\t'}, {' ', ' '}}},
	"cntrl":  {Ranges: [][2]rune{{0, 0x1f}, {0x7f, 0x9f}}},
	"xdigit": {Ranges: [][2]rune{{'0', '9'}, {'A', 'F'}, {'a', 'f'}}},
}

var (
	localClasses = strings.Fields("alnum alpha digit graph lower print punct space upper word")
	builtClasses sync.Map // from rules and a name to a function that gives the class
)

// Class gives the class of a name, or nil if there is none.
func (l Letters) Class(name string) *Class {
	if !slices.Contains(localClasses, name) {
		return fixedClasses[name]
	}
	key := [2]string{string(l), name}
	build, found := builtClasses.Load(key)
	if !found {
		build, _ = builtClasses.LoadOrStore(key, sync.OnceValue(func() *Class { return l.buildClass(name) }))
	}
	return build.(func() *Class)()
}

func (l Letters) buildClass(name string) *Class {
	is, version := l.membership(name), l.unicode()
	class := &Class{Doubtful: l.doubts(name, is)}
	for _, span := range assigned() {
		for r := span.first; r <= span.last && (l != ASCII || r <= unicode.MaxASCII); r++ {
			switch n := len(class.Ranges); {
			case !is(r, traitsOf(r, version)):
			case n > 0 && class.Ranges[n-1][1] == r-1:
				class.Ranges[n-1][1] = r
			default:
				class.Ranges = append(class.Ranges, [2]rune{r, r})
			}
		}
	}
	return class
}

// membership gives the library's test for a class.
func (l Letters) membership(name string) func(rune, traits) bool {
	is := inGlibc
	switch rules := l.rules(); {
	case rules == Builtin || rules == Full && strings.Contains(string(l), plainWords):
		is = func(name string, r rune, t traits) bool { return inBuiltin(name, r, t, rules == Builtin) }
	case rules == Full:
		is = inICU
	}
	if name == "alnum" || name == "word" {
		return func(r rune, t traits) bool {
			return is("alpha", r, t) || is("digit", r, t) || r == '_' && name == "word"
		}
	}
	return func(r rune, t traits) bool { return is(name, r, t) }
}

func isControlSpace(r rune) bool { return '\t' <= r && r <= '\r' }

func inGlibc(name string, r rune, t traits) bool {
	switch name {
	case "alpha":
		return t.has("a") || t.in("Nd") && r > unicode.MaxASCII
	case "digit":
		return '0' <= r && r <= '9'
	case "upper":
		return t.has("u") || t.in("Lt")
	case "lower":
		return t.has("l") || t.in("Lt") && unicode.ToUpper(r) != r
	case "space":
		return isControlSpace(r) || t.in("Z") && !strings.ContainsRune("\u00a0\u2007\u202f", r)
	case "print":
		return t != "" && !t.in("Cc", "Zl", "Zp")
	case "graph":
		return inGlibc("print", r, t) && !inGlibc("space", r, t)
	default:
		return inGlibc("graph", r, t) && !t.has("a") && !t.in("Nd")
	}
}

func inICU(name string, r rune, t traits) bool {
	switch name {
	case "alpha":
		return t.in("L")
	case "digit":
		return t.in("Nd")
	case "upper":
		return t.in("Lu")
	case "lower":
		return t.in("Ll")
	case "space":
		return isControlSpace(r) || 0x1c <= r && r <= 0x1f || r == 0x85 || t.in("Z")
	case "print":
		return t != "" && !t.in("C")
	case "graph":
		return t != "" && !t.in("Cc", "Cf", "Z")
	default:
		return t.in("P")
	}
}

// inBuiltin follows POSIX in C.UTF-8, which has only the digits of ASCII and takes symbols for punctuation.
func inBuiltin(name string, r rune, t traits, posix bool) bool {
	switch name {
	case "alpha", "upper", "lower":
		return t.has(name[:1])
	case "digit":
		return t.in("Nd") && (!posix || r <= unicode.MaxASCII)
	case "space":
		return isControlSpace(r) || r == 0x85 || t.in("Z")
	case "print":
		return t != "" && !t.in("Cc", "Zl", "Zp")
	case "graph":
		return t != "" && !t.in("Cc", "Z")
	default:
		return t.in("P") || posix && t.in("S") && !t.has("a")
	}
}

// doubts gives a Class its Doubtful.
func (l Letters) doubts(name string, is func(rune, traits) bool) func(rune) bool {
	switch printing := name == "print" || name == "graph" || name == "punct"; {
	case strings.Contains(string(l), ownRules):
		return ownRulesDoubts(name, printing)
	case !strings.Contains(string(l), unknownRelease) || name == "space" || name == "digit" && l.rules() != Full:
		return nil
	default:
		oldest := max(l.unicode(), oldestUnicode)
		return func(r rune) bool {
			latest := traitsOf(r, latestUnicode)
			if latest == "" { // It may be assigned by now. These blocks are kept for pictures.
				return printing || r < 0x1f300 || r > 0x1faff
			}
			for u := oldest; u < latestUnicode; u += 10 {
				if is(r, traitsOf(r, u)) != is(r, latest) {
					return true
				}
			}
			return false
		}
	}
}

// ownRulesDoubts matches all but the characters on which libraries agree.
func ownRulesDoubts(name string, printing bool) func(rune) bool {
	switch {
	case printing:
		return func(rune) bool { return true }
	case name == "digit":
		return unicode.IsDigit
	case name == "space":
		return func(r rune) bool { return unicode.IsSpace(r) || r == '\u1361' }
	}
	return func(r rune) bool {
		t := traitsOf(r, latestUnicode)
		plain := t.in("Lu", "Ll") || t == "L+a" && !unicode.Is(unicode.Lm, r)
		return (t.has("a") || t.in("Nd")) && (!plain || traitsOf(r, oldestUnicode) == "")
	}
}
