# Refreshing the dashboard in place

## Problem

Every 2 s the page replaced each card that had changed, which dropped focus, selected text and sideways scroll. One
loop also fetched health and then the jobs, and drew only if both came. So with two nodes down the failing listing
left a table of three healthy nodes standing.

## Options

| Option | Verdict |
|---|---|
| Save and restore focus, selection and scroll around a redraw | Three special cases, and a selection cannot be restored once its text moves. |
| A view library | The page loads nothing from other hosts and has no build step, so it would be a copied file. |
| Patch the old elements to match the new drawing | Chosen: about 30 lines. Rows have keys, so a new job at the top moves no focus. |

Drawing is now a function of a page's state, with handlers copied over in the patch. Health has its own loop and a
3 s time-out, and a failure there marks every node unknown.

A mark used to keep its first report only. On pass/fail scores most reports share a spot, so a liar's mark often
named an honest worker. A spot now keeps all of its reports, and reads out one line for each worker and verdict.
