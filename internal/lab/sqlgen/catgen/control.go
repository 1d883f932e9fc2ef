package catgen

import "fmt"

// control is a loop or a nested block around statements that inner gives. Each loop ends.
func (w *writer) control(result sqlType, inner func() string) string {
	target, label := pick(w.Generator, w.scope...), fmt.Sprint("l", w.next())
	body := func() string {
		leave := pick(w.Generator, "EXIT", "CONTINUE") + w.maybe(30, " "+label) + " WHEN " + w.condition() + "; "
		return " LOOP " + pick(w.Generator, inner(), inner()+leave, leave+inner(), inner()+inner()) + "END LOOP; " + w.maybe(20, "IF FOUND THEN "+w.exit(result)+"END IF; ")
	}
	switch w.rand.IntN(10) {
	case 0:
		return "<<" + label + ">> FOR i IN " + pick(w.Generator, "1..2", "REVERSE 2..1", "1..0", "1..5 BY 3") + body()
	case 1:
		return "DECLARE n int := 0; BEGIN <<" + label + ">> WHILE n < 2 LOOP n := n + 1; " + body()[len(" LOOP "):] + "END; "
	case 2:
		return "<<" + label + ">> FOREACH " + target.name + " IN ARRAY ARRAY[" + w.leaf(target.typ.kind) + "]" + body()
	case 3, 4:
		selected := w.over(w.columns).column(target.typ.kind).name
		return fmt.Sprintf("<<%s>> FOR %s IN SELECT %s FROM %s WHERE id < %d ORDER BY id", label, target.name, selected, things, w.rand.IntN(4)) + body()
	case 5:
		return pick(w.Generator, "ASSERT "+w.condition()+"; ", "DECLARE "+target.name+" "+w.typeOf(target.typ.kind).qualified()+" := "+w.leaf(target.typ.kind)+"; BEGIN "+inner()+"END; ",
			"DECLARE id int := 1; BEGIN PERFORM 1 FROM "+things+" WHERE id = 9; IF NOT FOUND THEN "+w.raise()+"END IF; END; ")
	default:
		conditions := pick(w.Generator, "OTHERS", "OTHERS", "data_exception", "raise_exception OR check_violation", "no_data_found OR SQLSTATE '22004'")
		return "BEGIN " + inner() + w.maybe(50, inner()) + "EXCEPTION WHEN " + conditions + " THEN " + pick(w.Generator, "NULL; ", "RAISE; ", inner(), w.exit(result)) +
			w.maybe(20, "WHEN OTHERS THEN IF SQLSTATE LIKE '2%' THEN "+w.exit(result)+"END IF; ") + "END; "
	}
}
