package bind

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// setting binds current_setting. A subscriber has a role, and custom settings of which only the
// claims are set. The server's own settings are not in the log.
func (s *scope) setting(args []operand) operand {
	exprs := append(s.coerceAll(args, []value.Type{textType, boolType}), logical.False)
	name, isConstant := logical.Constant(exprs[0])
	if isConstant && !name.IsNull() {
		name = value.Text(strings.ToLower(name.Str()))
		exprs[0] = &plan.Const{Value: name}
	}
	if s.mode == Live {
		refuseIf(!isConstant, "current_setting with a computed name")
		refuseIf(name.Str() != "role" && !strings.Contains(name.Str(), "."), "the setting "+name.Str()+" in a live query")
		if preset, isSet := s.catalog.Setting(name.Str()); isSet && name.Str() != plan.ClaimsSetting {
			refuseIf(preset.Withheld, "the database's setting "+name.Str()+", which may be a secret,")
			return operand{expr: &plan.Const{Value: value.Text(preset.Value)}, typ: textType}
		}
	}
	sum := logical.Summarize(exprs[:2]...)
	refuseIf(s.mode < Writing && (len(sum.Reads) > 0 || !sum.Plain()), "current_setting with arguments from a row")
	return operand{expr: &plan.Setting{Name: exprs[0], Optional: exprs[1]}, typ: textType}
}
