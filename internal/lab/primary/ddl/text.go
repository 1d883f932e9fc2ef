package ddl

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Quote writes a name as an SQL identifier.
func Quote(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// Qualified writes the name of an object with its schema.
func Qualified(o *catalog.Object) string { return Quote(o.Schema) + "." + Quote(o.Name) }

// words gives the text of each String node.
func words(nodes []*pg.Node) []string {
	out := make([]string, len(nodes))
	for i, n := range nodes {
		out[i] = n.GetString_().GetSval()
	}
	return out
}

// OptionText is the value of an option or a constant, as typed. An option without one is "true".
func OptionText(arg *pg.Node) string {
	switch n := arg.GetNode().(type) {
	case nil:
		return "true"
	case *pg.Node_Integer:
		return strconv.Itoa(int(n.Integer.Ival))
	case *pg.Node_Float:
		return n.Float.Fval
	case *pg.Node_Boolean:
		return strconv.FormatBool(n.Boolean.Boolval)
	case *pg.Node_TypeName:
		return strings.Join(words(n.TypeName.Names), ".")
	case *pg.Node_AConst:
		if i := n.AConst.GetIval(); i != nil {
			return strconv.Itoa(int(i.Ival))
		}
		return n.AConst.GetSval().GetSval() + n.AConst.GetFval().GetFval()
	default:
		return arg.GetString_().GetSval()
	}
}

// SettingText is the value that a SET clause gives.
func SettingText(set *pg.VariableSetStmt) string {
	parts := make([]string, len(set.Args))
	for i, arg := range set.Args {
		if parts[i] = OptionText(arg); set.Name == "search_path" && !plainName.MatchString(parts[i]) {
			parts[i] = Quote(parts[i])
		}
	}
	return strings.Join(parts, ", ")
}

var plainName = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)

// OptionBool is the value of a boolean option.
func OptionBool(option *pg.DefElem) (bool, error) {
	v, err := value.Parse(value.Of(value.BaseBool), OptionText(option.Arg))
	return v.IsTrue(), err
}

func objectWord(kind pg.ObjectType) string {
	return strings.ReplaceAll(strings.TrimPrefix(kind.String(), "OBJECT_"), "_", " ")
}

var wordStart = regexp.MustCompile(`\B[A-Z]`)

// spell turns the parser's name for a construct, such as AttachPartition, into ATTACH PARTITION.
func spell(name string) string { return strings.ToUpper(wordStart.ReplaceAllString(name, " $0")) }

func statementName(stmt *pg.Node) string {
	name := strings.TrimPrefix(fmt.Sprintf("%T", stmt.Node), "*pg_query.Node_")
	return spell(strings.TrimSuffix(strings.Replace(name, "TrigStmt", "Trigger", 1), "Stmt"))
}
