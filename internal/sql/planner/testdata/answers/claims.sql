as authenticated {"role": "authenticated", "exp": 2, "n": 1, "org": "b", "a\"b": {"x": [1, 2], "y": null}}
? SELECT o, auth.jwt() @> jsonb_build_object('org', o), jsonb_build_object('n', 1.0, 'org', o) <@ auth.jwt() FROM unnest(ARRAY['a', 'b', NULL]) o ORDER BY 1
= o:text, ?column?:boolean, ?column?:boolean | a, f, f | b, t, t | NULL, f, f
? SELECT i, auth.jwt() @> jsonb_build_object('a"b', jsonb_build_object('x', ARRAY[i])), auth.jwt() @> jsonb_build_object('exp', 3, 'exp', i) FROM unnest(ARRAY[1, 2, 3]) i ORDER BY 1
= i:integer, ?column?:boolean, ?column?:boolean | 1, t, f | 2, t, t | 3, f, f
? SELECT auth.jwt() @> jsonb_build_object('none', i), auth.jwt() -> 'none' @> jsonb_build_object('n', i), auth.jwt() -> 'n' @> jsonb_build_object('n', i), jsonb_build_array(auth.jwt()) @> jsonb_build_object('n', i) FROM unnest(ARRAY[1]) i
= ?column?:boolean, ?column?:boolean, ?column?:boolean, ?column?:boolean | f, NULL, f, f
