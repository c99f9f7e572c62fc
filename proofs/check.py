"""Runs Spin: `check.py [NAME ... | --large]`. With no names, the small instances and the planted bugs."""

import re
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

MODEL = Path(__file__).with_name("partition.pml")
# By an instance's first setting.
OTHER_MODELS = {
    "RIVALS": "rivals.pml",
    "LEDGER": "ledger.pml",
    "ROLLOUTS": "rollouts.pml",
    "DEADLINE": "deadline.pml",
    "DELETION": "deletion.pml",
    "DELETION_LEASE": "deletion_lease.pml",
    "DRAIN": "drain.pml",
    "LOST": "lost.pml",
    "FOUND": "found.pml",
    "MEMBERS": "members.pml",
    "SEATS": "seats.pml",
    "EPOCHS": "epochs.pml",
    "SESSIONS_OF_A_WORKER": "sessions.pml",
    "RUNS": "runs.pml",
    "READS": "reads.pml",
    "BUDGET": "leaders.pml",
    "VERSIONS": "leaders.pml",
    "LISTS": "leaders.pml",
}
ENTRY = "LAST_STEP=0"  # only the first register
RESULT = "FIRST_STEP=1"  # the job starts out accepted
REDO = "FIRST_STEP=1 LAST_STEP=2"
BARE = "DECIDED_FIRST NO_PREPARES BARE_QUORUM"  # one value on a bare quorum, and then the faults
MOVED = "MOVED_FIRST NO_PREPARES BARE_QUORUM"
MOVE = "MOVES=1 SPARES=1"
HELD_FRAME = "REPORT FENCES"
BAN = "REPORT BAN"
GROW = f"{ENTRY} ROUNDS=1 PAIRS RESIZES=1 SPARES=2"
SHRINK = f"{ENTRY} ROUNDS=1 PAIRS RESIZES=1 SLOTS=5"
TWO_RIVALS = "RIVALS WORKERS=2 REDOS=1"
COSTLY = "ROLLOUTS BAD_WHOLE COSTLY"
ONE_DRAW = "EPOCHS NUMBERS=1"
THREE_LEADERS = "EPOCHS LEADERS=3 NUMBERS=1"
SESSIONS = "SESSIONS_OF_A_WORKER"
FENCE = f"{ENTRY} ROUNDS=1 ABSENCES=1 NO_PREPARES BARE_QUORUM"

SMALL = {
    "submit, restart": f"{ENTRY} RESTARTS=1",
    "report, close, restart": f"{RESULT} REPORT RESTARTS=1",
    "report, redo": f"{REDO} REPORT",
    "submit, withdraw": f"{ENTRY} WITHDRAW",
    "submit, refuse": f"{ENTRY} REFUSE",
    "submit, refuse a first try": f"{ENTRY} REFUSE FIRST_TRY ROUNDS=1",
    "one proposal, refuse, restart": f"{ENTRY} REFUSE ROUNDS=1 RESTARTS=1",
    "held frame, submit, restart": f"{ENTRY} {HELD_FRAME} ROUNDS=1 RESTARTS=1",
    "held frame, close, restart": f"{RESULT} {HELD_FRAME} ROUNDS=1 RESTARTS=1",
    "held frame, redo": f"{REDO} {HELD_FRAME}",
    "three rivals, redo": "RIVALS REDOS=1",
    "three rivals, redo, thinning": "RIVALS THINS WATCHED=4 REDOS=1",
    "three rivals, two job tokens, redo, thinning": "RIVALS TOKENS=3 THINS WATCHED=4 REDOS=1",
    "two rivals, a job token, two redos": "RIVALS WORKERS=2 TOKENS=1",
    "two rivals, two job tokens, two redos, thinning": "RIVALS WORKERS=2 TOKENS=3 THINS",
    "three sent rows, a job token, redo": "RIVALS ROWS TOKENS=1 WATCHED=6 REDOS=1",
    "two sent rows, two redos, restart": "RIVALS ROWS WORKERS=2 RESTARTS=1",
    "two rivals, redo, two restarts": f"{TWO_RIVALS} RESTARTS=2",
    "ban, close": f"{RESULT} {BAN}",
    "close, redo": f"{REDO} CLOSE HELD NO_READ",
    "decide, move, restart": f"{ENTRY} ROUNDS=1 {MOVE} RESTARTS=1 DECIDED_FIRST NO_PREPARES",
    "fence, any old copy": f"{FENCE} RESTARTS=1 OLD_COPIES",
    "fence, two reboots": f"{FENCE} RESTARTS=2 BAD_DISKS=0 STAYS_AWAY",
    "decide, add a pair": f"{GROW} {BARE}",
    "decide, drop a pair": f"{SHRINK} {BARE}",
    "ledger": "LEDGER ENTRIES=2",
    "rollouts, redo": "ROLLOUTS",
    "rollouts, bad whole report": "ROLLOUTS BAD_WHOLE",
    "rollouts, a costly rerun": COSTLY,
    "longer deadline, close, empty disk": "DEADLINE",
    "delete, three faults": "DELETION",
    "delete, leases": "DELETION_LEASE",
    "two leaders, ages": "EPOCHS AGES",
    "two leaders, a late copy": "EPOCHS NUMBERS=1 COPIES LATE",
    "two leaders in an upgrade": "EPOCHS UPGRADING COPIES",
    "one leader, ages, copies": "EPOCHS AGES COPIES LEADERS=1",
    "two leaders, redo": "EPOCHS REDO",
    "two leaders, empty disk": "EPOCHS WIPE",
    "three leaders, copies": f"{THREE_LEADERS} COPIES READ",
    "a worker's sessions": SESSIONS,
    "a generator's run": "RUNS",
    "read an open job": "READS",
    "a budget, copies": "BUDGET COPIES",
    "two versions of the code": "VERSIONS",
    "a list with too few seats, copies": "LISTS COPIES",
    "lost result, empty disk": "LOST",
    "lost result, old copy": "LOST OLD_COPY",
    "found disk": "FOUND",
    "three seats": "SEATS SIZE=3",
    "five seats": "SEATS",
    "five members": "MEMBERS",
    "five members, two stops": "MEMBERS MACHINES STOPS=2",
    "confirmed close": "DRAIN",
    "confirmed close, old SDK": "DRAIN OLD_SDK",
    "confirmed close, plain HTTP": "DRAIN PLAIN_HTTP",
}

LARGE = {
    "move, restart": f"{ENTRY} ROUNDS=1 {MOVE} RESTARTS=1",
    "whole job, restart": "REPORT RESTARTS=1",
    "rollouts, a costly rerun, two redos": f"{COSTLY} SOUND_REDONE REDOS=2",
    "rollouts, two redos": "ROLLOUTS REDOS=2",
    "rollouts, both workers redone": "ROLLOUTS BAD_WHOLE SOUND_REDONE REDOS=2",
    "late claims": f"{ENTRY} ROUNDS=1 RESTARTS=2 LATE_CLAIMS",
    "move, two wiped disks": f"{ENTRY} ROUNDS=1 {MOVE} RESTARTS=2 MANY_WIPES NO_PREPARES BARE_QUORUM",
    "three proposers, withdraw": f"{ENTRY} ROUNDS=3 WITHDRAW NO_READ",
    "withdraw, restart": f"{ENTRY} WITHDRAW RESTARTS=1",
    "refuse, restart": f"{ENTRY} REFUSE RESTARTS=1",
    "refuse, two restarts": f"{ENTRY} REFUSE ROUNDS=1 RESTARTS=2",
    "refuse, move": f"{ENTRY} REFUSE {MOVE}",
    "refuse, five slots": f"{ENTRY} REFUSE SLOTS=5",
    "held frame, two restarts": f"{RESULT} {HELD_FRAME} ROUNDS=1 RESTARTS=2",
    "three rivals, two redos, restart": "RIVALS RESTARTS=1",
    "three rivals, two redos, thinning": "RIVALS THINS WATCHED=4",
    "three rivals, thinning, restart": "RIVALS THINS WATCHED=4 REDOS=1 RESTARTS=1",
    "two rivals, five slots": f"{TWO_RIVALS} SLOTS=5 WATCHED=2",
    "ban, redo": f"{REDO} {BAN}",
    "ban, restart": f"{RESULT} {BAN} ROUNDS=1 RESTARTS=1",
    "ban, move": f"{RESULT} {BAN} ROUNDS=1 {MOVE}",
    "three proposers": f"{ENTRY} ROUNDS=3 RESTARTS=1",
    "submit, two restarts": f"{ENTRY} RESTARTS=2",
    "close, two restarts": f"{RESULT} REPORT ROUNDS=1 RESTARTS=2",
    "three restarts": f"{ENTRY} ROUNDS=1 RESTARTS=3",
    "any old copy": f"{ENTRY} RESTARTS=1 OLD_COPIES",
    "any old copy, two restarts": f"{ENTRY} ROUNDS=1 RESTARTS=2 OLD_COPIES",
    "two wiped disks": f"{ENTRY} ROUNDS=1 RESTARTS=2 MANY_WIPES",
    "new first replica": f"{ENTRY} RENEWALS=1 RESTARTS=1",
    "three proposers, move": f"{ENTRY} ROUNDS=3 {MOVE} NO_READ",
    "redo, three proposers": f"{REDO} REPORT ROUNDS=3",
    "redo, restart": f"{REDO} REPORT RESTARTS=1",
    "redo, restart, read": f"{REDO} RESTARTS=1",
    "submit, move, restart": f"{ENTRY} {MOVE} RESTARTS=1 NO_READ",
    "report, move, restart": f"{RESULT} REPORT ROUNDS=1 {MOVE} RESTARTS=1",
    "move, two restarts": f"{ENTRY} ROUNDS=1 {MOVE} RESTARTS=2 {BARE}",
    "two moves": f"{ENTRY} ROUNDS=1 MOVES=2 SPARES=2 RESTARTS=1 {BARE}",
    "two moves, two wiped disks": f"{ENTRY} ROUNDS=1 MOVES=2 SPARES=2 RESTARTS=2 MANY_WIPES {MOVED}",
    "five slots, restart": f"{ENTRY} ROUNDS=1 SLOTS=5 RESTARTS=1",
    "five slots, two restarts": f"{ENTRY} ROUNDS=1 SLOTS=5 RESTARTS=2 {BARE}",
    "five slots, two bad disks": f"{ENTRY} ROUNDS=1 SLOTS=5 RESTARTS=2 BAD_DISKS=2 {BARE}",
    "three slots to five": f"{ENTRY} ROUNDS=1 SPARES=2 RESIZES=2",
    "five slots to three": f"{ENTRY} ROUNDS=1 SLOTS=5 RESIZES=2",
    "a fourth slot, restart": f"{ENTRY} ROUNDS=1 SPARES=1 RESIZES=1 RESTARTS=1",
    "a fourth slot, two restarts": f"{ENTRY} ROUNDS=1 SPARES=1 RESIZES=1 RESTARTS=2 NO_PREPARES BARE_QUORUM",
    "four slots to three, restart": f"{ENTRY} ROUNDS=1 SLOTS=4 RESIZES=1 RESTARTS=1",
    "add a pair": GROW,
    "add a pair, restart": f"{GROW} RESTARTS=1 {BARE}",
    "drop a pair, restart": f"{SHRINK} RESTARTS=1 {BARE}",
    "add a pair, drop it": f"{ENTRY} ROUNDS=1 PAIRS RESIZES=2 SPARES=2 {BARE}",
    "add a pair, move": f"{ENTRY} ROUNDS=1 PAIRS RESIZES=1 SPARES=3 MOVES=1 {BARE}",
    "fence, report, close": f"{RESULT} REPORT ROUNDS=1 ABSENCES=1 RESTARTS=1 OLD_COPIES FENCED_FIRST",
    "fence, two proposers": f"{ENTRY} ABSENCES=1 NO_READ",
    "fence, two restarts": f"{FENCE} RESTARTS=2 FENCED_FIRST",
    "fence, move": f"{FENCE} {MOVE} RESTARTS=1 FENCED_FIRST",
    "two leaders, copies in pages": "EPOCHS COPIES PAGES",
    "two leaders, ages, copies": "EPOCHS AGES COPIES",
    "two leaders, redo, copies": "EPOCHS REDO COPIES",
    "three leaders, late copies in pages": f"{THREE_LEADERS} COPIES PAGES LATE",
    "two leaders, copies, empty disk": "EPOCHS COPIES WIPE",
    "three leaders, copies, empty disk": f"{THREE_LEADERS} COPIES WIPE",
    "read an open job of two rows": "READS TWO_ROWS",
    "two versions of the code, copies": "VERSIONS COPIES",
    "ledger, a member returns": "LEDGER",
    "ledger, two machines": "LEDGER ENTRIES=2 STOPS=3 MACHINES",
    "ledger, the fenced disk is bad": "LEDGER BAD=2",
    "five members, two move": "MEMBERS MACHINES STOPS=4",
}

# Each planted bug, an instance that shows it, and the property that it breaks there.
BUGS = {
    "SKIP_OVERRIDES_PROMISE": (ENTRY, "one_decision"),
    "SKIP_IN_PRESENT_EPOCH": (f"{ENTRY} RESTARTS=1", "one_decision"),
    "SKIP_WHEN_NOT_EMPTY": (f"{ENTRY} RESTARTS=1", "one_decision"),
    "SKIP_THE_SEAL": (f"{RESULT} REPORT ROUNDS=1", "saved_counts_unless_redone"),
    "SKIP_THE_SEAL_IF_ALIKE": (f"{RESULT} REPORT", "saved_counts_unless_redone"),
    "SEAL_NOT_SYNCED": (f"{RESULT} REPORT RESTARTS=1", "saved_counts_unless_redone"),
    "FIRST_WITHOUT_RENEWAL": (f"{ENTRY} RENEWALS=1", "one_decision"),
    "NO_SEAL": (f"{RESULT} REPORT ROUNDS=1", "saved_counts_unless_redone"),
    "MIXED_EPOCHS": (f"{RESULT} REPORT ROUNDS=1 RESTARTS=1", "saved_counts_unless_redone"),
    "READ_ASKS_ONE": (f"{ENTRY} ROUNDS=1", "reads_never_go_back"),
    "READ_IGNORES_ACCEPTED": (f"{RESULT} ROUNDS=1", "reads_never_go_back"),
    "SAVED_BEFORE_ENTRY": ("REPORT", "saved_job_exists"),
    "CLOSED_BEFORE_DECIDED": (f"{RESULT} ROUNDS=1", "closed_is_decided"),
    "REFUSE_AFTER_PROPOSING": (f"{ENTRY} ROUNDS=1", "refused_is_never_accepted"),
    "ENTRY_WITHOUT_QUORUM": (ENTRY, "one_decision"),
    "PROMISES_NOT_COPIED": (f"{ENTRY} ROUNDS=3 {MOVE} NO_READ", "one_decision"),
    "CLOSED_NOT_COPIED": (f"{RESULT} ROUNDS=1 RESTARTS=1", "reads_never_go_back"),
    "DONOR_STAYS_IN_EPOCH": (f"{RESULT} REPORT ROUNDS=1 RESTARTS=1", "saved_counts_unless_redone"),
    "RECOVERING_STAY_SILENT": (f"{ENTRY} ROUNDS=1 RESTARTS=2", "everyone_recovers"),
    "TRUST_UNSURE": (f"{ENTRY} ROUNDS=1 RESTARTS=1", "reads_never_go_back"),
    "VOUCH_BEFORE_RECOVERY": (f"{ENTRY} ROUNDS=1 RESTARTS=2", "reads_never_go_back"),
    "NO_WAIT_AFTER_TWO_LOSSES": (f"{ENTRY} ROUNDS=1 RESTARTS=2 MANY_WIPES", "reads_never_go_back"),
    "LEAVER_AFTER_RESTART": (f"{ENTRY} ROUNDS=1 {MOVE} RESTARTS=1", "reads_never_go_back"),
    "WIPED_DISK_REMEMBERS": (
        f"{ENTRY} ROUNDS=1 {MOVE} RESTARTS=2 MANY_WIPES NO_PREPARES BARE_QUORUM",
        "reads_never_go_back",
    ),
    "EARLIER_NOT_AWAITED": (LARGE["two moves"], "reads_never_go_back"),
    "NO_HOLDER_PASSES_ON": (LARGE["two moves"], "everyone_recovers"),
    "ANY_HOLDER_PASSES_ON": (LARGE["two moves, two wiped disks"], "reads_never_go_back"),
    "ONE_SPARE_DISK_IS_ENOUGH": (LARGE["five slots, two bad disks"], "reads_never_go_back"),
    "NEWCOMER_ANSWERS": (f"{ENTRY} ROUNDS=1 {MOVE} RESTARTS=1", "reads_never_go_back"),
    "LEAVER_NOT_AWAITED": (f"{ENTRY} ROUNDS=1 {MOVE} RESTARTS=1", "reads_never_go_back"),
    "DONORS_MAP_IGNORED": (f"{ENTRY} ROUNDS=1 {MOVE} RESTARTS=1", "reads_never_go_back"),
    "NO_WAIT_TO_SETTLE": (
        f"{ENTRY} ROUNDS=1 SLOTS=5 RESIZES=2 {BARE}",
        "reads_never_go_back",
    ),
    "DROP_WITHOUT_RENEWAL": (f"{ENTRY} ROUNDS=1 SLOTS=5 RESIZES=2", "reads_never_go_back"),
    "DROPPED_NOT_ASKED": (SMALL["decide, drop a pair"], "reads_never_go_back"),
    "DROPPED_LEAVE_EARLY": (SMALL["decide, drop a pair"], "reads_never_go_back"),
    "COPIES_OUTLAST_DROPPED": (LARGE["drop a pair, restart"], "reads_never_go_back"),
    "REDO_BYPASSES_REGISTER": (REDO, "one_decision"),
    "REDO_REPEATS": ("FIRST_STEP=1 LAST_STEP=3", "redo_applies_once"),
    "NO_GENERATIONS": (f"{REDO} REPORT", "void_never_counts"),
    "OUTRANKED_DROPPED": (TWO_RIVALS, "best_saved_counts"),
    "NOT_RANKED_AGAIN": (TWO_RIVALS, "best_saved_counts"),
    "OUTRANKED_NOT_COPIED": (f"{TWO_RIVALS} RESTARTS=2", "best_saved_counts"),
    "ENDED_KEPT": (f"{TWO_RIVALS} TOKENS=1", "ended_never_counts"),
    "ENDED_MERGED": (f"{TWO_RIVALS} TOKENS=1", "ended_never_counts"),
    "SEALED_VOUCHES": (f"{TWO_RIVALS} THINS", "best_saved_counts"),
    "SEALED_THINS": ("RIVALS THINS WATCHED=4 REDOS=1", "best_saved_counts"),
    "WINNER_NOT_CARRIED": ("RIVALS THINS WATCHED=4 REDOS=1", "best_saved_counts"),
    "SENT_WINNER_NOT_CARRIED": (f"{TWO_RIVALS} ROWS", "redone_never_counts"),
    "GROWN_WITHOUT_FLOORS": ("ROLLOUTS", "void_never_counts"),
    "BEATEN_ROLLOUTS_DROPPED": ("ROLLOUTS", "redone_worker_never_counts"),
    "BEATEN_ROLLOUTS_SPARED": ("ROLLOUTS", "redone_worker_never_counts"),
    "OLD_WHOLE_REPORT_TAKEN": ("ROLLOUTS BAD_WHOLE", "redone_worker_never_counts"),
    "OUTDATED_WHOLE_WINS": ("ROLLOUTS BAD_WHOLE", "outdated_comes_last"),
    "BEATEN_WHOLE_FORGOTTEN": ("ROLLOUTS BAD_WHOLE SOUND_REDONE REDOS=2", "saved_rollout_counts"),
    "COSTLY_RERUN_WINS_AT_ONCE": (COSTLY, "needed_report_counts"),
    "SPARE_REPORT_COUNTS": (COSTLY, "outdated_comes_last"),
    "KEPT_REPORT_VOIDS_RERUN": (f"{COSTLY} REDOS=2", "redo_spares_others"),
    "WORKER_VOIDS_SHARD": ("ROLLOUTS", "redo_spares_others"),
    "WITHDRAW_ON_ONE_FENCE": (f"{ENTRY} WITHDRAW", "reads_never_go_back"),
    "WITHDRAW_AFTER_PREPARE": (f"{ENTRY} ROUNDS=3 WITHDRAW NO_READ", "one_decision"),
    "ANY_REDO_KEEPS_CLOSE": (f"{REDO} CLOSE HELD NO_READ", "redo_undoes_close"),
    "CLOSE_IN_ANY_GENERATION": (f"{REDO} CLOSE NO_READ", "redo_undoes_close"),
    "RESULT_WITHOUT_FENCE": (f"{RESULT} {HELD_FRAME} ROUNDS=1", "answered_frame_is_spent"),
    "NEWS_WITHOUT_EPOCH": (LARGE["held frame, two restarts"], "answered_frame_is_spent"),
    "DONATION_WITHOUT_FENCE": (SMALL["held frame, submit, restart"], "answered_frame_is_spent"),
    "PROMISE_WITHOUT_BAN": (f"{RESULT} {BAN} ROUNDS=1", "ban_is_obeyed"),
    "BAN_PASSES_A_SEAL": (f"{RESULT} {BAN} ROUNDS=1", "ban_is_obeyed"),
    "RECOVERING_OBEYS": (LARGE["ban, restart"], "ban_is_obeyed"),
    "BAN_ACROSS_EPOCHS": (LARGE["ban, move"], "ban_is_obeyed"),
    "DONATION_WITHOUT_BAN": (LARGE["ban, move"], "ban_is_obeyed"),
    "PROPOSER_VOTES_FIRST": (f"{ENTRY} REFUSE", "refusal_leaves_no_job"),
    "REPEAT_IS_MARKED": (SMALL["submit, refuse a first try"], "refusal_leaves_no_job"),
    "PROPOSER_CONFIRMS": (f"{ENTRY} REFUSE", "refusal_leaves_no_job"),
    "QUORUM_CONFIRMS": (f"{ENTRY} REFUSE SLOTS=5", "refusal_leaves_no_job"),
    "RESTART_LIFTS_FENCE": (SMALL["one proposal, refuse, restart"], "refusal_leaves_no_job"),
    "SILENT_REPLICA_TRUSTED": (LARGE["refuse, restart"], "refusal_leaves_no_job"),
    "FENCE_NEEDS_NO_MARKS": (f"{FENCE} RESTARTS=1", "reads_never_go_back"),
    "ONE_MARK_IS_ENOUGH": (f"{FENCE} RESTARTS=1", "reads_never_go_back"),
    "MARK_BEFORE_RECOVERY": (f"{FENCE} RESTARTS=1", "reads_never_go_back"),
    "FENCED_RECOVERS": (SMALL["fence, any old copy"], "reads_never_go_back"),
    "FENCE_EXCUSES_NOBODY": (SMALL["fence, two reboots"], "everyone_recovers"),
    "ANY_LOG_KNOWS_THE_FENCE": ("LEDGER", "commits_last"),
    "LONGEST_LOG_KNOWS_THE_FENCE": (SMALL["ledger"], "commits_last"),
    "SECLUDED_HEARS_THE_FENCED": ("LEDGER", "commits_last"),
    "LEARNER_NOT_AWAITED": ("LEDGER", "commits_last"),
    "PROMOTED_UNANNOUNCED": ("LEDGER", "commits_last"),
    "FENCED_STILL_AWAITED": ("LEDGER", "restart_needs_nobody"),
    "EMPTY_LISTS_ONLY_THE_ROSTER": (SMALL["ledger"], "empty_member_starts"),
    "BOOT_ID_VOUCHES": ("LEDGER", "commits_last"),
    "WITNESS_LAGS": ("LEDGER", "commits_last"),
    "SEALED_TAKES_DEADLINE": ("DEADLINE", "lengthened_deadline_holds"),
    "DEADLINE_NOT_COPIED": ("DEADLINE", "lengthened_deadline_holds"),
    "PROMISE_WITHOUT_DEADLINE": ("DEADLINE", "lengthened_deadline_holds"),
    "SERVES_BEFORE_READING": ("DELETION", "deleted_stays_deleted"),
    "ONLY_INDEXED_IS_ERASED": ("DELETION", "every_copy_is_erased"),
    "ERASES_ONCE": ("DELETION", "every_copy_is_erased"),
    "ONE_REPLICA_IS_TOLD": ("DELETION_LEASE", "returned_deletion_holds"),
    "NO_WAIT_FOR_LEASES": ("DELETION_LEASE", "returned_deletion_holds"),
    "LEASE_FROM_THE_ANSWER": ("DELETION_LEASE", "returned_deletion_holds"),
    "NO_FENCE": ("EPOCHS", "saved_end_never_changes"),
    "GRANT_SENT_UNSAVED": ("EPOCHS", "started_draw_is_listed"),
    "END_OVERTAKES_GRANT": ("EPOCHS UPGRADING", "started_draw_is_listed"),
    "ONE_ANSWER_IS_ENOUGH": ("EPOCHS", "started_draw_is_listed"),
    "ANY_ROW_MERGES": (ONE_DRAW, "saved_end_never_changes"),
    "EPOCH_BEFORE_STAGE": (f"{ONE_DRAW} COPIES", "no_older_end_appears"),
    "ADOPTS_ANY_TABLE": (ONE_DRAW, "no_older_end_appears"),
    "ONE_ADOPTER_IS_ENOUGH": (ONE_DRAW, "no_older_end_appears"),
    "WRITE_NEEDS_NO_ADOPTION": (ONE_DRAW, "saved_end_never_changes"),
    "EARLIER_TABLE_MERGES": (f"{ONE_DRAW} COPIES", "saved_end_never_changes"),
    "ADOPTS_AT_THE_FIRST_PAGE": ("EPOCHS COPIES PAGES", "saved_end_never_changes"),
    "OVER_OUTLASTS_ITS_LEADER": (f"{ONE_DRAW} COPIES", "ended_job_is_complete"),
    "ADOPTER_KEEPS_AGES": ("EPOCHS AGES COPIES", "believed_age_is_current"),
    "UNSURE_REPLICA_ANSWERS": (f"{THREE_LEADERS} COPIES READ", "saved_end_never_changes"),
    "READ_MIXES_EPOCHS": (f"{THREE_LEADERS} COPIES READ", "saved_end_never_changes"),
    "LIFT_IS_A_GENERATION": (f"{ONE_DRAW} REDO", "leader_knows_the_generation"),
    "PROMISE_STAYS_BEHIND": ("EPOCHS WIPE", "saved_end_never_changes"),
    "FIRST_SCORE_COMPLETES": ("EPOCHS", "ended_job_is_complete"),
    "ANY_GENERATION": ("EPOCHS REDO", "ended_job_is_complete"),
    "AGES_GO_ALONE": ("EPOCHS AGES", "ages_follow_scores"),
    "ANY_AGE_IS_BELIEVED": ("EPOCHS AGES", "believed_age_is_current"),
    "COPY_KEEPS_AGES": ("EPOCHS AGES COPIES LEADERS=1", "believed_age_is_current"),
    "LATE_WRITE_BRINGS_AGES": ("EPOCHS AGES COPIES LEADERS=1", "believed_age_is_current"),
    "ANY_HELLO_DENIES": (SESSIONS, "denied_draw_never_starts"),
    "OLD_SESSION_OBEYED": (SESSIONS, "denied_draw_never_starts"),
    "GRANT_OUTLIVES_SESSION": (SESSIONS, "denied_draw_never_starts"),
    "RECEIPT_BEFORE_GRANT": ("RUNS", "call_outlasts_its_wait"),
    "GENERATOR_DOES_NOT_WAIT": ("RUNS", "nothing_begins_unsaved"),
    "CALL_OUTLIVES_ITS_SEATS": ("RUNS", "slot_is_freed"),
    "LOSS_TAKES_NEW_GENERATION": ("EPOCHS REDO NUMBERS=1", "redone_worker_keeps_no_age"),
    "READ_SHOWS_THE_MERGE": ("READS", "shown_row_is_in_result"),
    "ONE_REPLICA_CONFIRMS": ("READS", "shown_row_is_in_result"),
    "CHANGED_REPLICA_ANSWERS": ("READS", "shown_row_is_in_result"),
    "READ_ACROSS_EPOCHS": ("READS", "shown_row_is_in_result"),
    "BARE_ROW_WINS_A_TIE": ("READS", "shown_row_is_in_result"),
    "READ_SHOWS_WHAT_BOTH_HAVE": ("READS", "read_has_saved_rows"),
    "NO_ROOM_IS_A_VOTE": ("READS", "read_has_saved_rows"),
    "READINGS_NOT_COPIED": ("BUDGET", "counted_score_is_paid"),
    "SCORE_BEFORE_READING": ("BUDGET", "counted_score_is_paid"),
    "STOP_OVERTAKES_ROWS": ("BUDGET", "budget_stops_no_draw"),
    "STOP_WHILE_DRAWS_RUN": ("BUDGET", "budget_stops_no_draw"),
    "ONLY_SCORES_TIE": ("VERSIONS", "one_version_counts"),
    "UNSEATED_GRANTED_LATER": ("LISTS", "unseated_rollout_is_listed"),
    "UNSEATED_HAS_NO_AGE": ("LISTS", "unseated_rollout_is_listed"),
    "CLEAR_ONCE_SENT": ("DRAIN", "confirmed_close_has_held_reports"),
    "SHARES_AN_EARLIER_CHECK": ("DRAIN", "confirmed_close_has_held_reports"),
    "LEAVING_IS_NO_DOUBT": ("DRAIN", "confirmed_close_has_held_reports"),
    "RESTART_IS_NO_DOUBT": ("DRAIN", "confirmed_close_has_held_reports"),
    "ONE_REDUCER_IS_ENOUGH": ("DRAIN", "confirmed_close_has_held_reports"),
    "OLD_SDK_IS_FORGOTTEN": ("DRAIN OLD_SDK", "confirmed_close_has_held_reports"),
    "PLAIN_HTTP_IS_NO_DOUBT": ("DRAIN PLAIN_HTTP", "confirmed_close_has_held_reports"),
    "NO_TOMBSTONE": ("DELETION", "id_stays_taken"),
    "FOUND_DISK_SERVES": ("FOUND", "nodes_serve_one_result"),
    "OWED_ONLY_IN_MEMORY": ("FOUND", "found_result_comes_back"),
    "TIME_PROVES_A_VOTE": ("LOST", "result_never_changes"),
    "VOTER_STAYS_OPEN": ("LOST", "result_never_changes"),
    "DAMAGED_DONOR_IS_WHOLE": ("LOST", "result_never_changes"),
    "ONE_CHECKSUM": ("LOST OLD_COPY", "result_never_changes"),
    "WIPED_BESIDE_AN_OLD_COPY": ("LOST OLD_COPY", "result_never_changes"),
    "UNPROVEN_VOTE_IS_AWAITED": ("LOST", "lost_result_stops_nobody"),
    "DAMAGED_DONOR_IS_AWAITED": ("LOST", "lost_result_stops_nobody"),
    "UNPROVEN_VOTE_IS_DROPPED": ("LOST", "votes_mend_the_result"),
    "LOST_BESIDE_AN_OPEN_QUORUM": ("LOST", "votes_mend_the_result"),
    "GOAL_STAYS_IN_COMMAND": ("SEATS", "seats_are_filled"),
    "NONE_JOINS_BESIDE_THE_DEAD": ("SEATS", "seats_are_filled"),
    "LEAVER_GOES_FIRST": ("SEATS", "successor_votes_first"),
    "BOTH_DEAD_LEAVE": ("SEATS", "enough_disks"),
    "REMOVALS_OVERLAP": ("SEATS", "enough_disks"),
    "LEARNER_LEAVES_UNRECORDED": ("SEATS", "enough_disks"),
    "DIRECT_POSTS_PASS": ("MEMBERS", "commits_last"),
    "NO_WITNESS_AMONG_FIVE": ("MEMBERS", "restart_needs_nobody"),
    "RESUME_SPARES_STARTS": (SMALL["five members, two stops"], "commits_last"),
    "JOIN_UNANNOUNCED": (LARGE["five members, two move"], "commits_last"),
    "ONE_CONFIRMS": (LARGE["five members, two move"], "commits_last"),
    "ANYONE_CONFIRMS": (LARGE["five members, two move"], "commits_last"),
    "OLD_STARTS_KEPT": (LARGE["five members, two move"], "commits_last"),
    "RESUME_SPARES_WITNESSES": ("LEDGER", "commits_last"),
    "WITNESS_NEEDS_NO_PEER": ("LEDGER MACHINES", "commits_last"),
}
# Known issues: each instance breaks that property with no bug planted.
KNOWN = {
    "a lost list whose age is forgotten": ("LISTS FORGET", "unseated_rollout_is_listed"),
    "a running list in a cancelled job": ("LISTS CANCEL", "unseated_rollout_is_listed"),
}
# Left out of the tests.
SLOW_BUGS = (
    "COPIES_OUTLAST_DROPPED",
    "WIPED_DISK_REMEMBERS",
    "ANY_HOLDER_PASSES_ON",
    "ONE_SPARE_DISK_IS_ENOUGH",
    "PROMISES_NOT_COPIED",
    "LEAVER_AFTER_RESTART",
    "NO_WAIT_TO_SETTLE",
    "WITHDRAW_AFTER_PREPARE",
    "SILENT_REPLICA_TRUSTED",
    "BAN_ACROSS_EPOCHS",
    "LEARNER_NOT_AWAITED",
    "PROMOTED_UNANNOUNCED",
    "JOIN_UNANNOUNCED",
    "ONE_CONFIRMS",
    "ANYONE_CONFIRMS",
    "OLD_STARTS_KEPT",
)


@dataclass(frozen=True)
class Verdict:
    broken: str | None  # the property
    states: int
    seconds: float
    complete: bool


def check(settings: str, memory_mb: int = 2000) -> Verdict:
    with tempfile.TemporaryDirectory() as folder:

        def run(*command: str) -> str:
            return subprocess.run(command, cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout

        large, model = memory_mb > 2000, MODEL.with_name(OTHER_MODELS.get(settings.split()[0], MODEL.name))
        run("spin", "-a", *(f"-D{setting}" for setting in settings.split()), str(model))
        run(
            "cc",
            "-O2" if large else "-O1",
            "-w",
            "-DSAFETY",
            "-DNOREDUCE",
            "-DHC4",
            f"-DMEMLIM={memory_mb}",
            "-o",
            "pan",
            "pan.c",
        )
        started = time.monotonic()
        output = run("./pan", "-n", "-w28" if large else "-w24")
    broken = re.search(r"pan:1: (?:assertion violated )?(.*?) \(at depth", output)
    states = re.search(r"(\S+) states, stored", output)
    if not states:
        raise RuntimeError(output)
    complete = not re.search("Search not completed|too small|MEMLIM|out of memory", output)
    return Verdict(broken[1] if broken else None, int(float(states[1])), time.monotonic() - started, complete)


def main(names: list[str]) -> int:
    failures = 0
    for name in names or [*SMALL, *BUGS, *KNOWN]:
        settings, expected = (BUGS | KNOWN).get(name) or ((SMALL | LARGE)[name], None)
        settings += f" BUG_{name}" * (name in BUGS)
        verdict = check(settings, 6000 if name in (*LARGE, *SLOW_BUGS) else 2000)
        failures += verdict.broken != expected or not (expected or verdict.complete)
        outcome = (
            f"breaks {verdict.broken}" if verdict.broken else "holds" if verdict.complete else "out of memory"
        )
        print(f"{name:30} {outcome:35} {verdict.states:12,} states {verdict.seconds:7.1f} s", flush=True)
    return min(failures, 1)


if __name__ == "__main__":
    sys.exit(main(list(LARGE) if sys.argv[1:] == ["--large"] else sys.argv[1:]))
