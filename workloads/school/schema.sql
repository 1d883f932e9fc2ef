-- A learning platform for schools, written as for Supabase. Students, teachers, parents and the office see different rows.
CREATE TYPE person_kind AS ENUM ('student', 'teacher', 'parent', 'office');

CREATE TABLE schools (
  id   bigint PRIMARY KEY,
  name text NOT NULL
);

CREATE TABLE people (
  id         uuid PRIMARY KEY,
  school_id  bigint NOT NULL REFERENCES schools,
  kind       person_kind NOT NULL,
  first_name text NOT NULL,
  last_name  text NOT NULL,
  year_group smallint,
  active_at  timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON people (school_id, last_name);

CREATE TABLE guardianships (
  parent_id  uuid NOT NULL REFERENCES people,
  student_id uuid NOT NULL REFERENCES people,
  PRIMARY KEY (parent_id, student_id)
);
CREATE INDEX ON guardianships (student_id);

CREATE TABLE courses (
  id        bigint PRIMARY KEY,
  school_id bigint NOT NULL REFERENCES schools,
  subject   text NOT NULL,
  title     text NOT NULL
);
CREATE INDEX ON courses (school_id);

CREATE TABLE enrollments (
  course_id  bigint NOT NULL REFERENCES courses,
  person_id  uuid NOT NULL REFERENCES people,
  role       text NOT NULL CHECK (role IN ('student', 'teacher')),
  dropped_at timestamptz,
  PRIMARY KEY (course_id, person_id)
);
CREATE INDEX ON enrollments (person_id);

CREATE TABLE assignments (
  id        bigint PRIMARY KEY,
  course_id bigint NOT NULL REFERENCES courses,
  title     text NOT NULL,
  points    int NOT NULL CHECK (points > 0),
  published boolean NOT NULL DEFAULT false,
  due_at    timestamptz NOT NULL
);
CREATE INDEX ON assignments (course_id, due_at);

CREATE TABLE submissions (
  assignment_id bigint NOT NULL REFERENCES assignments,
  student_id    uuid NOT NULL REFERENCES people,
  attempt       int NOT NULL DEFAULT 1,
  submitted_at  timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (assignment_id, student_id)
);
CREATE INDEX ON submissions (student_id);

CREATE TABLE grades (
  assignment_id bigint NOT NULL REFERENCES assignments,
  student_id    uuid NOT NULL REFERENCES people,
  score         numeric(5, 1) NOT NULL,
  released      boolean NOT NULL DEFAULT false,
  graded_at     timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (assignment_id, student_id)
);
CREATE INDEX ON grades (student_id, graded_at DESC);

CREATE TABLE attendance (
  student_id uuid NOT NULL REFERENCES people,
  day        date NOT NULL,
  school_id  bigint NOT NULL REFERENCES schools,
  status     text NOT NULL CHECK (status IN ('present', 'late', 'absent')),
  PRIMARY KEY (student_id, day)
);
CREATE INDEX ON attendance (school_id, day);

CREATE TABLE announcements (
  id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  school_id  bigint NOT NULL REFERENCES schools,
  course_id  bigint REFERENCES courses,  -- null for the whole school
  author_id  uuid NOT NULL REFERENCES people,
  audience   text[] NOT NULL DEFAULT '{student,teacher,parent,office}',
  title      text NOT NULL,
  created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON announcements (school_id, created_at DESC);
CREATE INDEX ON announcements (course_id);

CREATE TABLE threads (
  id           bigint PRIMARY KEY,
  course_id    bigint NOT NULL REFERENCES courses,
  author_id    uuid NOT NULL REFERENCES people,
  title        text NOT NULL,
  pinned       boolean NOT NULL DEFAULT false,
  last_post_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON threads (course_id, last_post_at DESC);

CREATE TABLE posts (
  id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  thread_id  bigint NOT NULL REFERENCES threads,
  author_id  uuid NOT NULL REFERENCES people,
  body       text NOT NULL,
  hidden     boolean NOT NULL DEFAULT false,
  created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON posts (thread_id, created_at);

CREATE TABLE thread_reads (
  person_id uuid NOT NULL REFERENCES people,
  thread_id bigint NOT NULL REFERENCES threads,
  read_at   timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (person_id, thread_id)
);

CREATE FUNCTION my_school() RETURNS bigint LANGUAGE sql STABLE AS $$ SELECT (auth.jwt() -> 'app_metadata' ->> 'school_id')::bigint $$;

CREATE FUNCTION my_kind() RETURNS person_kind LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public
  AS $$ SELECT kind FROM people WHERE id = auth.uid() $$;

CREATE FUNCTION teaches(course bigint) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public AS $$
  SELECT EXISTS (SELECT 1 FROM enrollments WHERE course_id = course AND person_id = auth.uid() AND role = 'teacher' AND dropped_at IS NULL)
$$;

-- One's own courses, and those of one's children.
CREATE FUNCTION my_course_ids() RETURNS SETOF bigint LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public AS $$
  SELECT course_id FROM enrollments WHERE person_id = auth.uid() AND dropped_at IS NULL
  UNION
  SELECT e.course_id FROM guardianships g JOIN enrollments e ON e.person_id = g.student_id WHERE g.parent_id = auth.uid() AND e.dropped_at IS NULL
$$;

GRANT SELECT ON ALL TABLES IN SCHEMA public TO authenticated;
ALTER TABLE schools       ENABLE ROW LEVEL SECURITY;
ALTER TABLE people        ENABLE ROW LEVEL SECURITY;
ALTER TABLE guardianships ENABLE ROW LEVEL SECURITY;
ALTER TABLE courses       ENABLE ROW LEVEL SECURITY;
ALTER TABLE enrollments   ENABLE ROW LEVEL SECURITY;
ALTER TABLE assignments   ENABLE ROW LEVEL SECURITY;
ALTER TABLE submissions   ENABLE ROW LEVEL SECURITY;
ALTER TABLE grades        ENABLE ROW LEVEL SECURITY;
ALTER TABLE attendance    ENABLE ROW LEVEL SECURITY;
ALTER TABLE announcements ENABLE ROW LEVEL SECURITY;
ALTER TABLE threads       ENABLE ROW LEVEL SECURITY;
ALTER TABLE posts         ENABLE ROW LEVEL SECURITY;
ALTER TABLE thread_reads  ENABLE ROW LEVEL SECURITY;

CREATE POLICY "Own school" ON schools FOR SELECT TO authenticated USING (id = my_school());
CREATE POLICY "The school directory" ON people FOR SELECT TO authenticated USING (school_id = (SELECT my_school()));
CREATE POLICY "The school's catalogue" ON courses FOR SELECT TO authenticated USING (school_id = (SELECT my_school()));
CREATE POLICY "Own family" ON guardianships FOR SELECT TO authenticated USING ((SELECT auth.uid()) IN (parent_id, student_id));

CREATE POLICY "Class lists" ON enrollments FOR SELECT TO authenticated USING (course_id IN (SELECT my_course_ids()));

CREATE POLICY "Published work" ON assignments FOR SELECT TO authenticated USING (published AND course_id IN (SELECT my_course_ids()));
CREATE POLICY "Teachers see drafts" ON assignments FOR SELECT TO authenticated USING (teaches(course_id));

CREATE POLICY "Own submissions" ON submissions FOR SELECT TO authenticated USING (student_id = auth.uid());
CREATE POLICY "Children's submissions" ON submissions FOR SELECT TO authenticated
  USING (student_id IN (SELECT student_id FROM guardianships WHERE parent_id = auth.uid()));
CREATE POLICY "Teachers see what is handed in" ON submissions FOR SELECT TO authenticated
  USING (EXISTS (SELECT 1 FROM assignments a WHERE a.id = submissions.assignment_id AND teaches(a.course_id)));

CREATE POLICY "Released to the family" ON grades FOR SELECT TO authenticated
  USING (released AND (student_id = (SELECT auth.uid())
         OR EXISTS (SELECT 1 FROM guardianships g WHERE g.student_id = grades.student_id AND g.parent_id = (SELECT auth.uid()))));
CREATE POLICY "Teachers see their marking" ON grades FOR SELECT TO authenticated
  USING (EXISTS (SELECT 1 FROM assignments a WHERE a.id = grades.assignment_id AND teaches(a.course_id)));

CREATE POLICY "Staff take the register" ON attendance FOR SELECT TO authenticated
  USING (school_id = (SELECT my_school()) AND (SELECT my_kind()) IN ('teacher', 'office'));
CREATE POLICY "The family's attendance" ON attendance FOR SELECT TO authenticated
  USING (student_id = (SELECT auth.uid()) OR student_id IN (SELECT student_id FROM guardianships WHERE parent_id = (SELECT auth.uid())));

CREATE POLICY "Meant for the reader" ON announcements FOR SELECT TO authenticated
  USING (school_id = (SELECT my_school()) AND (SELECT my_kind())::text = ANY (audience)
         AND (course_id IS NULL OR course_id IN (SELECT my_course_ids())));

CREATE POLICY "The class's forum" ON threads FOR SELECT TO authenticated
  USING (EXISTS (SELECT 1 FROM enrollments e WHERE e.course_id = threads.course_id AND e.person_id = (SELECT auth.uid()) AND e.dropped_at IS NULL));
CREATE POLICY "Posts, unless a teacher hid them" ON posts FOR SELECT TO authenticated
  USING (EXISTS (SELECT 1 FROM threads t WHERE t.id = posts.thread_id
                 AND (NOT posts.hidden OR posts.author_id = (SELECT auth.uid()) OR teaches(t.course_id))));
CREATE POLICY "Own read marks" ON thread_reads FOR SELECT TO authenticated USING (person_id = (SELECT auth.uid()));

-- The rest serves only the seed and the scripts. Form f has the people 50f to 50f + 49: 30 students, 16 parents, 3 teachers
-- and a clerk. It has the courses 10f to 10f + 5. A school has its first form's number s, and all its students take course
-- 10s + 9. Course c has the assignments and threads from 100c up, the newest first.
CREATE FUNCTION person(n bigint) RETURNS uuid LANGUAGE sql IMMUTABLE RETURN md5(n::text)::uuid;

CREATE FUNCTION mix(x bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN x * x % 2147483647 * x % 2147483647;
CREATE FUNCTION draw(n bigint, salt bigint, size bigint) RETURNS int LANGUAGE sql IMMUTABLE
  RETURN (mix((n * 48271 + salt * 69621007 + 12345) % 2147483647) % size)::int;

CREATE FUNCTION school_of(form bigint) RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN form - form % CASE WHEN form < :big_schools * :big_school_forms THEN :big_school_forms WHEN form < :users / 50 * 4 / 5 THEN :school_forms ELSE 2 END;

-- luck gives a number below 256 that stays the same for a person and a salt.
CREATE FUNCTION luck(who uuid, salt int) RETURNS int LANGUAGE sql IMMUTABLE
  RETURN (strpos('0123456789abcdef', substr(who::text, 2 * salt + 1, 1)) - 1) * 16 + strpos('0123456789abcdef', substr(who::text, 2 * salt + 2, 1)) - 1;
