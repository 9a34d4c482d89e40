/*
 * One shard with min_in_sync_copies = 2, two complete copies and up to two log copies: their addition, base copies,
 * rebuilds, the fetch of a candidate, promotion, and restart with an old disk. shard.pml covers the rest of the protocol.
 *
 * Every step of the main loop is one atomic action, and any enabled action may run next. A lost disk is a schedule
 * in which its copy takes no further step. A MUTATION_* macro replaces one rule with a simpler, incorrect one.
 */

#define COPY_COUNT 4
#define COMPLETE_COPIES 3 /* Copies 0 and 1. Copies 2 and 3 are log copies. */
#define LOG_COPIES 12
#define BIT(n) (1 << (n))
#define CONTAINS(set, n) (((set) & BIT(n)) != 0)
#define COUNT(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1) + (((set) >> 3) & 1))

typedef Copy {
  /* An entry is its term. A log copy's entries through start are not stored, and stand for its lineage. */
  byte log[MAX_LOG_LENGTH];
  byte length, start, term, seal;

  /* The primary role. All fields are zero on a replica. */
  byte view_version, required, global_checkpoint;
  byte matched /* The copies that have reported the whole log. */
}
Copy copies[COPY_COUNT];

/* The control plane. A pending log copy exists, but is no witness. It is left out of in_sync, which only adds schedules. */
byte config_version = 1, primary_term = 1, primary = 0, in_sync = 3, verified = 3;
byte base_copies, pending_copies, used_copies = COMPLETE_COPIES, log_start, requested_additions;
bool is_primary_incarnation_current = true;
/* These elements of base_copies stand for recovering candidates, which may lack the entry at log_start. */
byte rebuilt_copies;

/* Seal answers for the current config_version and incarnations. */
byte answered, answer[COPY_COUNT];

/* History variables. replaced_log is the log of copy 2 before its last truncation. */
byte acknowledged[MAX_LOG_LENGTH], acknowledged_length, restart_count, old_disks, outdated_replies;
byte replaced_log[MAX_LOG_LENGTH];

hidden short i, j;
hidden byte next_members;

#define LAST(count) ((count + MAX_LOG_LENGTH - 1) % MAX_LOG_LENGTH)
#define POSITION(n) (copies[n].length == 0 -> 0 : copies[n].log[LAST(copies[n].length)] * 16 + copies[n].length)
#define IS_PRIMARY(n) (copies[n].view_version != 0)
#define HAS_CURRENT_VIEW(p) (copies[p].view_version == config_version)
/* By log matching, a log that holds an entry holds all earlier ones. */
#define HOLDS_START(n, l) (copies[l].start == 0 || copies[n].log[LAST(copies[l].start)] == copies[l].log[LAST(copies[l].start)])
#define HOLDS_ACKNOWLEDGED(n) (acknowledged_length == 0 || copies[n].log[LAST(acknowledged_length)] == acknowledged[LAST(acknowledged_length)])
#define CAN_CONTINUE(n, l) (!CONTAINS(base_copies & ~old_disks & ~rebuilt_copies, n) || !CONTAINS(in_sync, l) || HOLDS_START(n, l))

inline check_invariants() {
  /* The owner of the current term has the documents, and every acknowledged write. */
  assert(CONTAINS(COMPLETE_COPIES, primary) && (!is_primary_incarnation_current || HOLDS_ACKNOWLEDGED(primary)));
  /* An acknowledged write is on two disks, unless one of them has been replaced by an old one. */
  assert(HOLDS_ACKNOWLEDGED(0) + HOLDS_ACKNOWLEDGED(1) + HOLDS_ACKNOWLEDGED(2) + HOLDS_ACKNOWLEDGED(3) + COUNT(old_disks) >= 2);
  /* The loss of the primary loses nothing: there is a second complete copy, and no gap between it and any log copy. */
  assert(((in_sync | base_copies) & COMPLETE_COPIES) == COMPLETE_COPIES);
  assert(CAN_CONTINUE(0, 2) && CAN_CONTINUE(0, 3) && CAN_CONTINUE(1, 2) && CAN_CONTINUE(1, 3))
}

inline truncate_log(n, new_length) {
  for (j : new_length .. MAX_LOG_LENGTH - 1) { copies[n].log[j] = 0 }
  copies[n].length = new_length
}

/* Copy n takes the first count entries of source, and replaces those that conflict. */
inline merge_entries(n, source, count) {
  for (i : 0 .. count - 1) {
    if
    :: copies[n].log[i] != copies[source].log[i] ->
       /* No member with a current disk gives up an acknowledged entry. */
       assert(i >= acknowledged_length || copies[n].log[i] != acknowledged[i] || !CONTAINS(in_sync & ~old_disks, n));
       if
       :: n == 2 && copies[n].log[i] != 0 -> for (j : 0 .. MAX_LOG_LENGTH - 1) { replaced_log[j] = copies[n].log[j] }
       :: else
       fi;
       truncate_log(n, i);
       copies[n].log[i] = copies[source].log[i];
       copies[n].length = i + 1
    :: else
    fi
  }
}

inline drop_role(n) {
  copies[n].view_version = 0; copies[n].required = 0; copies[n].global_checkpoint = 0; copies[n].matched = 0
}

inline increment_version() {
  config_version++;
  requested_additions = 0; answered = 0;
  for (j : 0 .. COPY_COUNT - 1) { answer[j] = 0 }
}

/* ---- Writes ---- */

#define CAN_WRITE(p) (copies[p].view_version > copies[p].seal && copies[p].length < MAX_LOG_LENGTH)
inline append_entry(p) {
  copies[p].log[copies[p].length] = copies[p].term;
  copies[p].length++;
  copies[p].matched = BIT(p)
}

#define CAN_REPLICATE(p, r) (p != r && CONTAINS(used_copies, r) && copies[p].term >= copies[r].term && copies[p].view_version > copies[r].seal && \
  HOLDS_START(p, r) && !CONTAINS(copies[p].matched & ~outdated_replies, r))
inline replicate(p, r) {
  drop_role(r);
  copies[r].term = copies[p].term;
  merge_entries(r, p, copies[p].length);
  copies[p].matched = copies[p].matched | BIT(r);
  outdated_replies = outdated_replies & ~BIT(r)
}

#define CAN_ACKNOWLEDGE(p) (IS_PRIMARY(p) && copies[p].length > copies[p].global_checkpoint && (copies[p].required & ~copies[p].matched) == 0)
inline acknowledge(p) {
  copies[p].global_checkpoint = copies[p].length;
  for (i : 0 .. copies[p].length - 1) {
    /* Two primaries never acknowledge different operations under one seq_no. */
    assert(i >= acknowledged_length || acknowledged[i] == copies[p].log[i]);
    acknowledged[i] = copies[p].log[i]
  }
  acknowledged_length = (copies[p].length > acknowledged_length -> copies[p].length : acknowledged_length)
}

/* ---- Membership ---- */

#ifdef MUTATION_START_AT_LAST_ENTRY
#define PROPOSED_START(p) copies[p].length
#else
#define PROPOSED_START(p) copies[p].global_checkpoint
#endif
#ifdef MUTATION_CHAIN_LOG_COPIES
#define KEEPS_LOG_START false
#else
#define KEEPS_LOG_START (log_start != 0)
#endif
/* The log copies are symmetric, so copy 2 is used first. */
#define CAN_CREATE(p, l) (HAS_CURRENT_VIEW(p) && copies[p].global_checkpoint > 0 && l < 2 + LOG_COPY_COUNT && \
  used_copies == BIT(l) - 1 && config_version < MAX_VERSION)
inline create_log_copy(p, l) {
  log_start = (KEEPS_LOG_START -> log_start : PROPOSED_START(p));
  used_copies = used_copies | BIT(l);
  pending_copies = pending_copies | BIT(l);
  for (i : 0 .. log_start - 1) { copies[l].log[i] = copies[p].log[i] }
  copies[l].start = log_start;
  copies[l].term = primary_term;
  copies[l].length = log_start
}

#define CAN_REQUEST_ADDITION(p, r) (HAS_CURRENT_VIEW(p) && config_version < MAX_VERSION && r != p && \
  CONTAINS((COMPLETE_COPIES | in_sync | pending_copies) & ~verified & ~requested_additions & copies[p].matched & ~outdated_replies, r))
inline request_addition(p, r) {
  copies[p].required = copies[p].required | BIT(r);
  requested_additions = requested_additions | BIT(r)
}

/* If next_members are too few, the others stay as failed members. */
inline commit_next_members() {
  base_copies = base_copies | (in_sync & COMPLETE_COPIES);
  in_sync = (COUNT(next_members) >= 2 -> next_members : in_sync);
  base_copies = base_copies & ~in_sync;
  rebuilt_copies = rebuilt_copies & ~in_sync;
  pending_copies = pending_copies & ~in_sync;
  if
  :: (next_members & COMPLETE_COPIES) == COMPLETE_COPIES -> in_sync = COMPLETE_COPIES; log_start = 0; pending_copies = 0
  :: else
  fi;
  verified = verified & in_sync;
  increment_version()
}

/* The change that adds a member removes the failed one. */
#define CAN_ADD(r) CONTAINS(requested_additions, r)
inline commit_addition(r) {
  verified = verified | BIT(r);
  old_disks = old_disks & ~BIT(r);
  next_members = BIT(primary) | BIT(r);
  commit_next_members()
}

#ifdef MUTATION_EMPTY_BASE_COPY
#define CAN_EMPTY(n) (CONTAINS(base_copies, n) && copies[n].length > 0)
#else
#define CAN_EMPTY(n) false
#endif

/* The base copy is lost, and an empty recovering copy takes its index. Its snapshot is an append. A new id needs a new version. */
#define CAN_REBUILD(n) (HAS_REBUILDS && CONTAINS(base_copies & ~rebuilt_copies, n) && !IS_PRIMARY(n) && config_version < MAX_VERSION)
inline start_rebuild(n) {
  truncate_log(n, 0);
  rebuilt_copies = rebuilt_copies | BIT(n);
  copies[1 - n].matched = copies[1 - n].matched & ~BIT(n);
  increment_version()
}

/* ---- Promotion ---- */

#define CAN_SEAL(n) (primary_term < MAX_TERM && config_version < MAX_VERSION && CONTAINS((in_sync | base_copies) & ~answered, n))
inline seal_copy(n) {
  copies[n].seal = config_version;
  answered = answered | BIT(n);
  answer[n] = POSITION(n)
}

#ifdef MUTATION_BASE_COPY_AS_WITNESS
#define WITNESSES answered
#else
#define WITNESSES (answered & in_sync)
#endif
#define HAS_ENOUGH_WITNESSES (COUNT(WITNESSES) >= 2 || (WITNESSES & verified & LOG_COPIES) != 0)
#define IS_HIGHEST(n) (answer[n] >= answer[0] && answer[n] >= answer[1] && answer[n] >= answer[2] && answer[n] >= answer[3])

#ifdef MUTATION_FETCH_FROM_LOWER_ANSWER
#define IS_FETCH_SOURCE(n, l) (POSITION(n) != answer[l])
#else
#define IS_FETCH_SOURCE(n, l) (HAS_ENOUGH_WITNESSES && IS_HIGHEST(l) && POSITION(n) < answer[l] && !IS_PRIMARY(n))
#endif
/* A fetch can stop after any entry. The candidate answers again only at its end. */
#define CAN_FETCH(n, l, count) (CONTAINS(answered, n) && CONTAINS(answered, l) && POSITION(l) == answer[l] && IS_FETCH_SOURCE(n, l) && \
  HOLDS_START(n, l) && count <= copies[l].length)
inline fetch_entries(n, l, count) {
  merge_entries(n, l, count);
  answer[n] = (count == copies[l].length -> POSITION(n) : answer[n])
}

#ifdef MUTATION_PROMOTE_LOG_COPY
#define CANDIDATES answered
#else
#define CANDIDATES (answered & COMPLETE_COPIES)
#endif
#ifdef MUTATION_PROMOTE_REBUILD_AT_LOG_START
#define IS_UP_TO_DATE(n) (IS_HIGHEST(n) || CONTAINS(rebuilt_copies, n) && copies[n].length >= log_start)
#else
#define IS_UP_TO_DATE(n) IS_HIGHEST(n)
#endif
#define CAN_PROMOTE(n) (CONTAINS(CANDIDATES, n) && (CONTAINS(verified, n) || HAS_ENOUGH_WITNESSES && IS_UP_TO_DATE(n)))
#ifdef MUTATION_ADD_BASE_COPY_THEN_PROMOTE
#define ONLY_ADDS(n) CONTAINS(base_copies, n)
#else
#define ONLY_ADDS(n) false
#endif
inline commit_promotion(n) {
  if
  :: ONLY_ADDS(n) ->
     next_members = in_sync | BIT(n)
  :: else ->
     primary_term++;
     primary = n;
     is_primary_incarnation_current = true;
     next_members = (answered & in_sync) | BIT(n)
  fi;
  verified = verified | BIT(n);
  commit_next_members()
}

/* A recovering candidate on the log copy's node replaces it. The old primary stays a member, and log_start is cleared. */
#define CAN_REPLACE_LOG_COPY(n) (CONTAINS(rebuilt_copies, n) && CAN_PROMOTE(n))
inline replace_log_copy(n) {
  answered = BIT(primary) | BIT(n);
  commit_promotion(n)
}

/* Node n receives the current configuration. A term whose no-op exceeds the bound does not start. */
#define OWNS_TERM(n) (primary == n && is_primary_incarnation_current)
#define CONTINUES_TERM(n) (IS_PRIMARY(n) && copies[n].term == primary_term)
#define CAN_START_TERM(n) (OWNS_TERM(n) && config_version > copies[n].seal && copies[n].length < MAX_LOG_LENGTH)
#define CAN_LEARN(n) (!HAS_CURRENT_VIEW(n) && (CAN_START_TERM(n) || CONTINUES_TERM(n) || (IS_PRIMARY(n) && !OWNS_TERM(n))))
inline learn_configuration(n) {
  if
  :: !CONTINUES_TERM(n) ->
     drop_role(n);
     copies[n].term = primary_term;
     if
     :: OWNS_TERM(n) -> append_entry(n)
     :: else
     fi
  :: else
  fi;
  if
  :: OWNS_TERM(n) -> copies[n].view_version = config_version; copies[n].required = in_sync
  :: else
  fi
}

/* ---- Restart ---- */

/* A primary's unacknowledged entries may not be synced. Any other loss is an old disk, and there is one at a time. */
#define SYNCED_LENGTH(n) (IS_PRIMARY(n) && copies[n].global_checkpoint > 0 -> copies[n].global_checkpoint : copies[n].length)
#define CAN_RESTART(n, kept_length) (restart_count < MAX_RESTARTS && CONTAINS(used_copies, n) && kept_length <= copies[n].length && \
  kept_length >= copies[n].start && (kept_length >= SYNCED_LENGTH(n) || (old_disks & ~BIT(n)) == 0))
inline restart_node(n, kept_length) {
  restart_count++;
  old_disks = (kept_length < SYNCED_LENGTH(n) -> BIT(n) : old_disks);
  truncate_log(n, kept_length);
  drop_role(n);
  copies[n].seal = 0;
  copies[n].term = primary_term;
  verified = verified & ~BIT(n);
  requested_additions = requested_additions & ~BIT(n);
  answered = answered & ~BIT(n);
  answer[n] = 0;
  outdated_replies = outdated_replies | ((copies[0].matched | copies[1].matched) & BIT(n));
  is_primary_incarnation_current = is_primary_incarnation_current && primary != n
}

#define CAN_RESTORE_REPLACED_LOG (replaced_log[0] != 0 && restart_count < MAX_RESTARTS && (old_disks & ~BIT(2)) == 0)
inline restore_replaced_log() {
  restart_node(2, 0);
  for (i : 0 .. MAX_LOG_LENGTH - 1) {
    copies[2].log[i] = replaced_log[i];
    copies[2].length = copies[2].length + (replaced_log[i] != 0)
  }
}

/* ---- Scheduler ---- */

/* State reduction: a seal or term that can reject no present or future primary is cleared. */
#define IS_FENCED_BY_SEAL(p, n) (IS_PRIMARY(p) && copies[p].view_version <= copies[n].seal)
#define IS_FENCED_BY_TERM(p, n) (IS_PRIMARY(p) && copies[p].term < copies[n].term)
inline normalize_copy(n) {
  copies[n].seal = (copies[n].seal == config_version || IS_FENCED_BY_SEAL(0, n) || IS_FENCED_BY_SEAL(1, n) -> copies[n].seal : 0);
  copies[n].term = (IS_PRIMARY(n) || IS_FENCED_BY_TERM(0, n) || IS_FENCED_BY_TERM(1, n) -> copies[n].term : 0)
}

#define ACTION(guard, effect) :: d_step { guard -> effect; check_invariants(); \
  normalize_copy(0); normalize_copy(1); normalize_copy(2); normalize_copy(3) }

#define COPY_ACTIONS(n) \
  ACTION(CAN_REPLICATE(0, n), replicate(0, n)) \
  ACTION(CAN_REPLICATE(1, n), replicate(1, n)) \
  ACTION(CAN_REQUEST_ADDITION(0, n), request_addition(0, n)) \
  ACTION(CAN_REQUEST_ADDITION(1, n), request_addition(1, n)) \
  ACTION(CAN_ADD(n), commit_addition(n)) \
  ACTION(CAN_SEAL(n), seal_copy(n)) \
  ACTION(CAN_PROMOTE(n), commit_promotion(n)) \
  ACTION(CAN_RESTART(n, 0), restart_node(n, 0)) \
  ACTION(CAN_RESTART(n, 1), restart_node(n, 1)) \
  ACTION(CAN_RESTART(n, 2), restart_node(n, 2)) \
  ACTION(CAN_RESTART(n, 3), restart_node(n, 3))

#define LOG_COPY_ACTIONS(n, l) \
  ACTION(CAN_CREATE(n, l), create_log_copy(n, l)) \
  ACTION(CAN_FETCH(n, l, 2), fetch_entries(n, l, 2)) \
  ACTION(CAN_FETCH(n, l, 3), fetch_entries(n, l, 3))

#define COMPLETE_COPY_ACTIONS(n) \
  ACTION(CAN_WRITE(n), append_entry(n)) \
  ACTION(CAN_ACKNOWLEDGE(n), acknowledge(n)) \
  ACTION(CAN_LEARN(n), learn_configuration(n)) \
  ACTION(CAN_EMPTY(n), truncate_log(n, 0)) \
  ACTION(CAN_REBUILD(n), start_rebuild(n)) \
  ACTION(CAN_REPLACE_LOG_COPY(n), replace_log_copy(n)) \
  LOG_COPY_ACTIONS(n, 2) LOG_COPY_ACTIONS(n, 3)

active proctype run_shard() {
  d_step { learn_configuration(0); skip }
end:
  do
  COPY_ACTIONS(0) COPY_ACTIONS(1) COPY_ACTIONS(2) COPY_ACTIONS(3)
  COMPLETE_COPY_ACTIONS(0) COMPLETE_COPY_ACTIONS(1)
  ACTION(CAN_RESTORE_REPLACED_LOG, restore_replaced_log())
  ACTION(config_version < MAX_VERSION, increment_version())
  od
}
