DROP EVENT TRIGGER IF EXISTS fanlight_before_ddl;
DROP EVENT TRIGGER IF EXISTS fanlight_after_ddl;
DROP EVENT TRIGGER IF EXISTS fanlight_after_drop;
DROP EVENT TRIGGER IF EXISTS fanlight_before_rewrite;
