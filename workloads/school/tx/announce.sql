\set form random(0, :users / 50 - 1)
\set course :form * 10 + random_zipfian(0, 5, 1.1)
\set teacher :form * 50 + 46 + :course % 10 % 3
INSERT INTO announcements (school_id, course_id, author_id, title) VALUES (school_of(:form), :course, person(:teacher), 'The room has changed');
