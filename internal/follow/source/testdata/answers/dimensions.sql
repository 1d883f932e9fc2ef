-- An array of a type that is held as text cannot be taken apart, so it cannot gain a dimension.
CREATE TABLE hosts (id int PRIMARY KEY, one inet, many inet[])
INSERT INTO hosts VALUES (1, '10.0.0.1', '{10.0.0.1,10.0.0.2}')
? SELECT ARRAY[one], many, coalesce(many, many), ARRAY[ARRAY[one]] FROM hosts
? SELECT array_agg(one) FROM hosts
! adding a dimension ? SELECT ARRAY[many] FROM hosts
? SELECT array_agg(many) FROM hosts
? SELECT array_agg(many) OVER () FROM hosts
! adding a dimension ? SELECT ARRAY(SELECT many FROM hosts)
