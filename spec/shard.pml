/*
 * One shard with three copies and min_in_sync_copies = 2: writes, removal, addition,
 * seal-then-commit promotion, planned handoff, restart with an old disk, read confirmation, and
 * atomic groups.
 *
 * Every step of the main loop is one atomic action, and any enabled action may run next, so
 * pauses, partitions and lost messages are schedules that omit an action. README.md lists the
 * abstractions. A MUTATION_* macro replaces one rule with a simpler, incorrect one.
 */

#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_VERSION
#define MAX_VERSION 4
#endif
#ifndef MAX_LOG_LENGTH
#define MAX_LOG_LENGTH 3
#endif
#ifndef HAS_HANDOFFS
#define HAS_HANDOFFS 1
#endif
#ifndef HAS_GROUPS
#define HAS_GROUPS 1
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif

#define COPY_COUNT 3
#define MIN_IN_SYNC 2
#define BIT(n) (1 << (n))
#define CONTAINS(set, n) (((set) & BIT(n)) != 0)
#define COUNT(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))

/* An entry is its term, plus CONTINUES_GROUP if the next entry belongs to the same atomic group. */
#define CONTINUES_GROUP 8
#define TERM_OF(entry) ((entry) % CONTINUES_GROUP)
#define IS_GROUP_BOUNDARY(n, count) (count == 0 || copies[n].log[(count + MAX_LOG_LENGTH - 1) % MAX_LOG_LENGTH] < CONTINUES_GROUP)

typedef Copy {
  byte log[MAX_LOG_LENGTH]; /* (term, index) identifies an operation. */
  byte length;
  byte synced_length;
  byte term;
  byte seal;

  /* The primary role. All fields are zero on a replica. */
  byte view_version;
  byte required;          /* The view of in_sync, plus requested additions. */
  byte noop_length;       /* The log length that includes this term's no-op. */
  byte global_checkpoint;
  byte checkpoint[COPY_COUNT];
  byte outdated_replies;  /* Copies whose checkpoint comes from an earlier incarnation. */
  byte read_floor;        /* acknowledged_length when the pending read started, or 0. */
  byte read_confirmations
}
Copy copies[COPY_COUNT];

/* The control plane. */
byte config_version = 1, primary_term = 1, primary = 0, in_sync = 7, verified = 7;
bool is_primary_incarnation_current = true;

/* Additions in flight that name the current config_version. All others fail their compare-and-set. */
byte requested_additions;

/* Seal answers for the current config_version. A position is term * 16 + length. */
byte answered, outdated_answers, answer[COPY_COUNT];

/* History variables. */
byte acknowledged[MAX_LOG_LENGTH], acknowledged_length, restart_count, old_disks;

hidden short i, j;

#define IS_PRIMARY(n) (copies[n].view_version != 0)
#define IS_SERVING(n) (copies[n].view_version > copies[n].seal)
#define ACCEPTS(r, p) (copies[p].term >= copies[r].term && copies[p].view_version > copies[r].seal)
#define HAS_CURRENT_VIEW(p) (copies[p].view_version == config_version)
/* By log matching, a log that holds an entry holds all earlier ones. */
#define HOLDS_ACKNOWLEDGED(n) (acknowledged_length == 0 || \
  (copies[n].synced_length >= acknowledged_length && \
   copies[n].log[acknowledged_length - 1] == acknowledged[acknowledged_length - 1]))

inline check_invariants() {
  /* P1, P4, P6: the owner of the current term holds every acknowledged write. */
  assert(!is_primary_incarnation_current || HOLDS_ACKNOWLEDGED(primary));
  /* P7: only an old disk reduces the number of fsynced copies below the minimum. */
  assert(HOLDS_ACKNOWLEDGED(0) + HOLDS_ACKNOWLEDGED(1) + HOLDS_ACKNOWLEDGED(2) +
         COUNT(old_disks) >= MIN_IN_SYNC)
}

inline truncate_log(n, new_length) {
  for (j : new_length .. MAX_LOG_LENGTH - 1) { copies[n].log[j] = 0 }
  copies[n].length = new_length;
  copies[n].synced_length = new_length
}

inline drop_role(n) {
  copies[n].view_version = 0; copies[n].required = 0; copies[n].noop_length = 0;
  copies[n].global_checkpoint = 0; copies[n].outdated_replies = 0;
  copies[n].read_floor = 0; copies[n].read_confirmations = 0;
  for (j : 0 .. COPY_COUNT - 1) { copies[n].checkpoint[j] = 0 }
}

inline increment_version() {
  config_version++;
  requested_additions = 0; answered = 0; outdated_answers = 0;
  for (j : 0 .. COPY_COUNT - 1) { answer[j] = 0 }
}

inline append_entry(p) {
  copies[p].log[copies[p].length] = copies[p].term;
  copies[p].length++
}

/* ---- Writes ---- */

#define CAN_WRITE(p) (IS_SERVING(p) && copies[p].length < MAX_LOG_LENGTH)

#define CAN_WRITE_GROUP(p) (HAS_GROUPS && IS_SERVING(p) && copies[p].length + 1 < MAX_LOG_LENGTH)
inline append_group(p) {
  append_entry(p);
  copies[p].log[copies[p].length - 1] = copies[p].term + CONTINUES_GROUP;
  append_entry(p)
}

#ifdef MUTATION_END_APPEND_INSIDE_GROUP
#define CAN_END_APPEND(p, count) true
#else
#define CAN_END_APPEND(p, count) IS_GROUP_BOUNDARY(p, count)
#endif

/* Replica r receives the first count entries of primary p. A reply only enables further actions,
 * so its loss is a separate case only if it would have reset an outdated checkpoint. */
#define CAN_REPLICATE(p, r, count) (IS_PRIMARY(p) && ACCEPTS(r, p) && count <= copies[p].length && \
  CAN_END_APPEND(p, count) && (count > copies[p].checkpoint[r] || CONTAINS(copies[p].outdated_replies, r)))
#define CAN_LOSE_REPLY(p, r, count) (CAN_REPLICATE(p, r, count) && count < copies[p].checkpoint[r])
inline replicate(p, r, count, is_reply_delivered) {
  drop_role(r);
  copies[r].term = copies[p].term;
  for (i : 0 .. count - 1) {
    if
    :: copies[r].log[i] != copies[p].log[i] ->
       /* P2: an acknowledged entry is replaced only on an old disk. */
       assert(i >= acknowledged_length || copies[r].log[i] != acknowledged[i] || old_disks != 0);
       truncate_log(r, i);
       copies[r].log[i] = copies[p].log[i];
       copies[r].length = i + 1
    :: else
    fi
  }
  copies[r].synced_length = copies[r].length;
  if
  :: is_reply_delivered ->
     copies[p].checkpoint[r] = count;
     copies[p].outdated_replies = copies[p].outdated_replies & ~BIT(r)
  :: else
  fi
}

#define IS_COVERED(p, r, count) (p == r || !CONTAINS(copies[p].required, r) || copies[p].checkpoint[r] >= count)
#define CAN_ACKNOWLEDGE(p, count) (IS_PRIMARY(p) && count > copies[p].global_checkpoint && \
  count >= copies[p].noop_length && count <= copies[p].length && IS_GROUP_BOUNDARY(p, count) && \
  IS_COVERED(p, 0, count) && IS_COVERED(p, 1, count) && IS_COVERED(p, 2, count))
inline acknowledge(p, count) {
#ifndef MUTATION_ACKNOWLEDGE_BEFORE_FSYNC
  copies[p].synced_length = (count > copies[p].synced_length -> count : copies[p].synced_length);
#endif
  copies[p].global_checkpoint = count;
  for (i : 0 .. count - 1) {
    /* P2: two primaries never acknowledge different operations under one seq_no. */
    assert(i >= acknowledged_length || acknowledged[i] == copies[p].log[i]);
    /* An entry of a group is committed only with the next one, which the same term wrote. */
    assert(i == 0 || acknowledged[i - 1] < CONTINUES_GROUP || TERM_OF(acknowledged[i - 1]) == TERM_OF(copies[p].log[i]));
    acknowledged[i] = copies[p].log[i]
  }
  acknowledged_length = (count > acknowledged_length -> count : acknowledged_length);
#ifndef MUTATION_ACKNOWLEDGE_BEFORE_FSYNC
  check_invariants()
#endif
}

/* ---- Removal, addition and verification ---- */

#ifdef MUTATION_ACKNOWLEDGE_ON_REMOVAL_TIMEOUT
#define CAN_SKIP_MEMBER(p) (COUNT(copies[p].required) > MIN_IN_SYNC)
#else
#define CAN_SKIP_MEMBER(p) false
#endif
inline skip_member(p, r) {
  copies[p].required = copies[p].required & ~BIT(r)
}

/* The control plane may remove any replica at any time, which subsumes a primary's request. */
#define CAN_REMOVE(r) (config_version < MAX_VERSION && r != primary && CONTAINS(in_sync, r) && COUNT(in_sync) > MIN_IN_SYNC)
inline commit_removal(r) {
  in_sync = in_sync & ~BIT(r);
  verified = verified & ~BIT(r);
  increment_version()
}

#ifdef MUTATION_VERIFY_WITHOUT_NOOP
#define HOLDS_NOOP(p, r) true
#else
#define HOLDS_NOOP(p, r) (copies[p].checkpoint[r] >= copies[p].noop_length)
#endif
/* A request that names an earlier incarnation or version is refused, so it is not modelled. */
#define CAN_REQUEST_ADDITION(p, r) (HAS_CURRENT_VIEW(p) && !CONTAINS(verified, r) && \
  !CONTAINS(copies[p].outdated_replies, r) && !CONTAINS(requested_additions, r) && \
  copies[p].checkpoint[r] >= copies[p].global_checkpoint && HOLDS_NOOP(p, r))
inline request_addition(p, r) {
#ifndef MUTATION_ADD_BEFORE_REQUIRING
  copies[p].required = copies[p].required | BIT(r);
#endif
  requested_additions = requested_additions | BIT(r)
}

#define CAN_ADD(r) (config_version < MAX_VERSION && CONTAINS(requested_additions, r))
inline commit_addition(r) {
  in_sync = in_sync | BIT(r);
  verified = verified | BIT(r);
  old_disks = old_disks & ~BIT(r);
  increment_version()
}

/* ---- Promotion ---- */

#define CAN_SEAL(n) (primary_term < MAX_TERM && config_version < MAX_VERSION && CONTAINS(in_sync, n) && \
  (!CONTAINS(answered, n) || CONTAINS(outdated_answers, n)))
inline seal_copy(n) {
#ifndef MUTATION_PROMOTE_WITHOUT_SEAL
  copies[n].seal = config_version;
#endif
  copies[n].synced_length = copies[n].length;
  answered = answered | BIT(n);
  outdated_answers = outdated_answers & ~BIT(n);
  answer[n] = (copies[n].length == 0 -> 0 : TERM_OF(copies[n].log[copies[n].length - 1]) * 16 + copies[n].length)
}

#ifdef MUTATION_PROMOTE_UNVERIFIED_ALONE
#define UNVERIFIED_ANSWER_COUNT 1
#else
#define UNVERIFIED_ANSWER_COUNT 2
#endif
#ifdef MUTATION_CHECK_ONLY_CANDIDATE_INCARNATION
#define USED_ANSWERS answered
#else
#define USED_ANSWERS (answered & ~outdated_answers)
#endif
#define IS_NOT_BELOW(n, other) (!CONTAINS(USED_ANSWERS, other) || answer[n] >= answer[other])
#define CAN_PROMOTE(n) (CONTAINS(answered & ~outdated_answers, n) && (CONTAINS(verified, n) || \
  (COUNT(USED_ANSWERS) >= UNVERIFIED_ANSWER_COUNT && IS_NOT_BELOW(n, 0) && IS_NOT_BELOW(n, 1) && IS_NOT_BELOW(n, 2))))
inline assign_next_term(n) {
  primary_term++;
  primary = n;
  is_primary_incarnation_current = true;
  increment_version();
  check_invariants()
}

inline commit_promotion(n) {
#ifdef MUTATION_SHRINK_IN_SYNC_TO_ONE
  in_sync = USED_ANSWERS;
#else
  in_sync = (COUNT(USED_ANSWERS) >= MIN_IN_SYNC -> USED_ANSWERS : in_sync);
#endif
  verified = (verified | BIT(n)) & in_sync;
  assign_next_term(n)
}

/* A planned handoff reserves the next term without a seal. primary_term includes that term here. The
 * implementation postpones other changes until the successor has started, which only removes schedules. */
#ifdef MUTATION_HAND_OFF_TO_UNVERIFIED
#define SUCCESSORS in_sync
#else
#define SUCCESSORS verified
#endif
#define CAN_HAND_OFF(n) (HAS_HANDOFFS && primary_term < MAX_TERM && config_version < MAX_VERSION && n != primary && CONTAINS(SUCCESSORS, n))

/* Node n receives the current configuration. A replica that ignores it is only less restricted. */
#define OWNS_TERM(n) (primary == n && is_primary_incarnation_current)
#ifdef MUTATION_NOOP_WHILE_SEALED
#define CAN_START_TERM(n) OWNS_TERM(n)
#else
/* A seal can overtake the configuration. The no-op would extend the log past the seal's answer. */
#define CAN_START_TERM(n) (OWNS_TERM(n) && config_version > copies[n].seal)
#endif
#define CONTINUES_TERM(n) (IS_PRIMARY(n) && copies[n].term == primary_term)
#define CAN_LEARN(n) (!HAS_CURRENT_VIEW(n) && (CAN_START_TERM(n) || CONTINUES_TERM(n) || (IS_PRIMARY(n) && !OWNS_TERM(n))))
inline learn_configuration(n) {
  if
  :: copies[n].term != primary_term ->
     drop_role(n);
     copies[n].term = primary_term;
     if
     :: OWNS_TERM(n) ->
        copies[n].noop_length = copies[n].length + 1;
        if
        :: copies[n].length < MAX_LOG_LENGTH -> append_entry(n)
        :: else /* At the bound, this term commits nothing. */
        fi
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

#ifdef MUTATION_END_LOG_RECORD_INSIDE_GROUP
#define CAN_END_LOG_RECORD(n, count) true
#else
#define CAN_END_LOG_RECORD(n, count) IS_GROUP_BOUNDARY(n, count)
#endif
/* A crash keeps at least the synced prefix. One disk at a time may keep less. */
#define CAN_RESTART(n, kept_length) (restart_count < MAX_RESTARTS && kept_length <= copies[n].length && \
  CAN_END_LOG_RECORD(n, kept_length) && (kept_length >= copies[n].synced_length || (old_disks & ~BIT(n)) == 0))
inline restart_node(n, kept_length) {
  restart_count++;
  old_disks = (kept_length < copies[n].synced_length -> BIT(n) : old_disks);
  truncate_log(n, kept_length);
  drop_role(n);
  copies[n].seal = 0;
  copies[n].term = primary_term;
  verified = verified & ~BIT(n);
  requested_additions = requested_additions & ~BIT(n);
  outdated_answers = outdated_answers | (answered & BIT(n));
  is_primary_incarnation_current = is_primary_incarnation_current && primary != n;
  for (i : 0 .. COPY_COUNT - 1) {
    copies[i].outdated_replies = copies[i].outdated_replies | (copies[i].checkpoint[n] != 0 -> BIT(n) : 0)
  }
  check_invariants()
}

/* ---- Reads ---- */

/* Only a read that starts while the primary lacks an acknowledged write can be stale. */
#define CAN_START_READ(p) (IS_SERVING(p) && copies[p].read_floor == 0 && acknowledged_length > copies[p].global_checkpoint)
inline start_read(p) {
  copies[p].read_floor = acknowledged_length;
  copies[p].read_confirmations = BIT(p)
}

#define CAN_CONFIRM_READ(p, r) (copies[p].read_floor != 0 && !CONTAINS(copies[p].read_confirmations, r) && ACCEPTS(r, p))
inline confirm_read(p, r) {
  copies[p].read_confirmations = copies[p].read_confirmations | BIT(r)
}

#ifdef MUTATION_READ_WITHOUT_CONFIRMATION
#define IS_CONFIRMED(p) true
#else
#define IS_CONFIRMED(p) ((copies[p].required & ~copies[p].read_confirmations) == 0 || copies[p].term == primary_term)
#endif
/* All operations are on one key, so a read waits for every inherited operation. */
#define CAN_FINISH_READ(p) (IS_SERVING(p) && copies[p].read_floor != 0 && IS_CONFIRMED(p) && \
  copies[p].global_checkpoint + 1 >= copies[p].noop_length)
inline finish_read(p) {
  /* P3: the read reflects every write acknowledged before it started. */
  assert(copies[p].global_checkpoint >= copies[p].read_floor);
  copies[p].read_floor = 0;
  copies[p].read_confirmations = 0
}

/* ---- Scheduler ---- */

/* State reduction: a seal or term that can reject no present or future primary is cleared. */
#define IS_FENCED_BY_SEAL(p, n) (IS_PRIMARY(p) && copies[p].view_version <= copies[n].seal)
#define IS_FENCED_BY_TERM(p, n) (IS_PRIMARY(p) && copies[p].term < copies[n].term)
inline normalize_copy(n) {
  copies[n].seal = (copies[n].seal == config_version ||
    IS_FENCED_BY_SEAL(0, n) || IS_FENCED_BY_SEAL(1, n) || IS_FENCED_BY_SEAL(2, n) -> copies[n].seal : 0);
  copies[n].term = (IS_PRIMARY(n) ||
    IS_FENCED_BY_TERM(0, n) || IS_FENCED_BY_TERM(1, n) || IS_FENCED_BY_TERM(2, n) -> copies[n].term : 0)
}

#define ACTION(guard, effect) :: d_step { guard -> effect; normalize_copy(0); normalize_copy(1); normalize_copy(2) }

#define LENGTH_ACTIONS(n, a, b, count) \
  ACTION(CAN_REPLICATE(n, a, count), replicate(n, a, count, true)) \
  ACTION(CAN_REPLICATE(n, b, count), replicate(n, b, count, true)) \
  ACTION(CAN_LOSE_REPLY(n, a, count), replicate(n, a, count, false)) \
  ACTION(CAN_LOSE_REPLY(n, b, count), replicate(n, b, count, false)) \
  ACTION(CAN_ACKNOWLEDGE(n, count), acknowledge(n, count)) \
  ACTION(CAN_RESTART(n, count), restart_node(n, count))

#define PEER_ACTIONS(p, r) \
  ACTION(CAN_SKIP_MEMBER(p), skip_member(p, r)) \
  ACTION(CAN_REQUEST_ADDITION(p, r), request_addition(p, r)) \
  ACTION(CAN_CONFIRM_READ(p, r), confirm_read(p, r))

#define COPY_ACTIONS(n, a, b) \
  ACTION(CAN_WRITE(n), append_entry(n)) \
  ACTION(CAN_WRITE_GROUP(n), append_group(n)) \
  ACTION(CAN_REMOVE(n), commit_removal(n)) \
  ACTION(CAN_ADD(n), commit_addition(n)) \
  ACTION(CAN_SEAL(n), seal_copy(n)) \
  ACTION(CAN_PROMOTE(n), commit_promotion(n)) \
  ACTION(CAN_HAND_OFF(n), assign_next_term(n)) \
  ACTION(CAN_LEARN(n), learn_configuration(n)) \
  ACTION(CAN_START_READ(n), start_read(n)) \
  ACTION(CAN_FINISH_READ(n), finish_read(n)) \
  PEER_ACTIONS(n, a) PEER_ACTIONS(n, b) \
  ACTION(CAN_RESTART(n, 0), restart_node(n, 0)) \
  LENGTH_ACTIONS(n, a, b, 1) LENGTH_ACTIONS(n, a, b, 2) LENGTH_ACTIONS(n, a, b, 3)

active proctype run_shard() {
  d_step { learn_configuration(0); skip }
end:
  do
  COPY_ACTIONS(0, 1, 2)
  COPY_ACTIONS(1, 0, 2)
  COPY_ACTIONS(2, 0, 1)
  ACTION(config_version < MAX_VERSION, increment_version())
  od
}
