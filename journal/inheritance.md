# Inheritance between a user's windows

Topic: Tables and windows

## Problem

Narrower queries should take their rows from wider ones, in any order of arrival, although the wider
one has a limit and the narrower may have a join or an aggregate on top.

## Options

1. **A child reads its parent's result.** The parent may lack the columns that the child filters on,
   and a join or a count can never be a child of a plain list.
2. **A child shares its parent's scan.** The shared piece is the source: the visible rows of a table,
   whole, up to a place in an order. Each window has a tap with a residual filter and a place of its
   own. A tap's rows do not depend on which source it reads, so it can move to a wider parent, a common
   one or its own without emitting anything.

We built 2. It needs no statistics: a parent that would hold more than eight rows for each one used is
too wide, and we find that out by reading, with a cap.

We first let a limited parent serve children in another order while it happened to hold all its rows.
That fails when access to a large range is granted: the parent must stop short, and such a child cannot
fall back with it. Now only a parent without a limit serves other orders.

## A child as a view

At first a child cost half a root, and with plans shared as on a node it cost no less at all. We had
assumed that matching and the policy were most of a window's cost. The rest was the child's own two
sorted lists.

| Option | Why not |
|---|---|
| One list of its own | A search and a move of pointers for each change remain. Not built. |
| Copy the result when first touched, and compare afterwards | It costs the size of the result. Not built. |
| Bits over the parent's list | Built. A place in the result is a count of bits. |

The hard part was a commit of several changes, since no row may be sent that was in the result only
midway. Removals and updates become edits at once, and insertions wait for the end. If an updated row is
then pushed out, the edits are replaced by a comparison of the two results.

## Numbers

`go test ./internal/live/window -run - -bench Inheritance -benchtime 2000x`, old and new alternately, three
times on a busy 32-core virtual machine. 200 users each have a top-50 and 19 narrower queries, which all
become children. Each commit inserts a row at the top and deletes another. The figures are nanoseconds a
commit for one window.

| | with lists | with bits |
|---|---|---|
| the top-50, a root | 1,015, 1,160, 1,244 | 659, 694, 729 |
| a narrower query as a child | 796, 1,151, 1,140 | 96, 120, 126 |
| the same query as a root, with `--no-inherit` | 753, 835, 962 | 232, 164, 241 |

So a child costs 15 to 17% of the root that it inherits from, and the target of a fifth holds in that
sense. **Against the same query as a root it costs 41 to 73%, which misses.** Roots are views of their
sources too, and the index wakes a narrow one for only a third of these commits. What is left in a child
is mostly making its edits, which a root must do as well. Opening a child takes about two thirds as long
as opening it as a root, since most of these have their parent read further.

On Tallyhouse, 3,750 of 30,000 windows are children at `slice`. There were 4,830 while an aggregate held
its rows and served the lists of its region. That cost more than it saved, so an aggregate now starts to
hold rows only for a child without a limit.

## Parents, children and visitors' sets, as built

*From [the manual](../docs/internals/architecture.md), as it stood at commit fe19db2b.*

- A parent that arrives later takes over its children, and lives on after its own subscriber leaves.
- Two overlapping windows can get a common parent.
- A parent with a limit serves only children in its order. One without a limit serves any, but those with a limit only up to 1,024 rows. An
  aggregate serves only those without a limit, and only up to 4,096 rows.
- A child that would make its parent hold more than about eight rows for each one used moves out.

Up to 64 connections share a set. Anonymous visitors all have one context, and further ones get
further sets. A visitor whose windows take over 100 ms or a 128th of `--max-user-mib` to open, or need a new index, moves to a set of those who
asked for exactly the same queries. So do all of a set's visitors once commits have put it 250 ms behind, waits included, or it meets the limit on a user's memory.
Each applies the later commits on the way, and only then is held to that limit.
Once a migration has taken that long, each visitor whose new windows need over 4 ms more moves, while the others stay.
