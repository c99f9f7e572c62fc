/* A lost disk that turns up after `accept-loss`. Run it with check.py.
 *
 * The found disk has a result of one job. The other two replicas have gone on without it, and may close that job
 * in its register at any time, with another result. The found disk's node may crash between any two steps.
 */

#define NONE 0
#define FIRST 1
#define SECOND 2

byte in_place = FIRST, aside; /* the result in the node's own folder, and in the one that it set aside */
byte decided, renamed, served; /* under the job's id, under another, and to a client since the loss */
bool is_owed, has_given;
hidden byte nodes_serve_one_result, found_result_comes_back;
#define REQUIRE(name, holds) name = (holds); assert(name)
#define SERVE(result) REQUIRE(nodes_serve_one_result, served == NONE || served == result); served = result

active proctype others() {
    if :: d_step { decided == NONE -> decided = SECOND } :: decided != NONE :: skip fi;
    if :: d_step { decided != NONE -> SERVE(decided) } :: skip fi
}

active proctype node() {
    byte crashes;
end:
    do
#ifdef BUG_FOUND_DISK_SERVES
    :: d_step { in_place == FIRST && served != FIRST -> SERVE(in_place) }
#endif
    /* One rename takes the folder out of use, and records that it is owed. */
    :: d_step { in_place == FIRST && aside == NONE -> aside = in_place; in_place = NONE; is_owed = true }
    :: d_step { in_place == NONE && decided != NONE -> in_place = decided; SERVE(in_place) }
    :: d_step { is_owed && !has_given ->
#ifdef BUG_OWED_ONLY_IN_MEMORY
        is_owed = (crashes == 0);
#endif
        if
        :: is_owed && decided == NONE -> decided = aside
        :: is_owed && decided == SECOND -> renamed = aside
        :: else
        fi;
        has_given = true }
    :: d_step { is_owed && has_given -> is_owed = false }
    :: d_step { crashes < 2 -> crashes++; has_given = false }
    od
}

init {
    timeout;
    d_step { REQUIRE(found_result_comes_back, decided == FIRST || renamed == FIRST) }
}
