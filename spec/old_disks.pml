/*
 * The detection of old disks, in two independent parts.
 *
 * check_verdicts: one node reports stamps, crashes, loses power, damages its log, returns with an image and registers,
 * while its heartbeats and registrations are delayed. Only an old disk may be marked, and one that is below the
 * recorded stamp must stay marked until it is verified.
 *
 * check_witnesses: every combination of intact, marked and undetected old members, and of their seal replies.
 *
 * A MUTATION_* macro replaces one rule with a simpler, incorrect one.
 */

#ifndef MAX_LOG_LENGTH
#define MAX_LOG_LENGTH 3
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 3
#endif

#define UNKNOWN_POSITION 15
#define STAMP(incarnation, position) ((incarnation) * 16 + (position))

mtype = { DOWN, REGISTERING, REGISTERED, SERVING };

/* The node. start_stamp is on its disk, and applies while it has saved_incarnation. */
mtype phase = SERVING;
byte saved_incarnation = 1, incarnation = 1, position = 1, synced_position = 1, start_stamp, start_count;
bool is_damaged;

/* The control plane. */
byte last_incarnation = 1, recorded_stamp;
bool is_marked;

/* Messages in flight. Each start has one slot for its registration, and a stamp of zero means none. */
byte heartbeat_stamp, registration_stamp[MAX_RESTARTS + 1], expected_incarnation[MAX_RESTARTS + 1];

/* History variables. */
bool has_had_image, needs_mark;

inline start_node() {
  start_count++;
#ifndef MUTATION_NO_SYNC_AT_START
  synced_position = position;
#endif
#ifdef MUTATION_COMPARE_DAMAGED_LOG
  is_damaged = false;
#endif
#ifdef MUTATION_NO_SAVED_STAMP
  start_stamp = 0;
#endif
  start_stamp = (start_stamp / 16 == saved_incarnation -> start_stamp : STAMP(saved_incarnation, (is_damaged -> UNKNOWN_POSITION : position)));
  is_damaged = false; /* The start has repaired the log. */
  registration_stamp[start_count] = start_stamp;
  expected_incarnation[start_count] = last_incarnation;
  phase = REGISTERING
}

#ifdef MUTATION_NO_COMPARE_AND_SET
#define IS_IN_ORDER(start) true
#else
#define IS_IN_ORDER(start) (expected_incarnation[start] == last_incarnation)
#endif
#define IS_CURRENT(start) (start == start_count && phase == REGISTERING)
inline deliver_registration(start) {
  if
  :: IS_IN_ORDER(start) ->
#ifdef MUTATION_RESTART_CLEARS_MARK
     is_marked = false;
#endif
     is_marked = is_marked || registration_stamp[start] < recorded_stamp;
     assert(!is_marked || has_had_image);
     last_incarnation++;
#ifdef MUTATION_RECORD_AT_REGISTRATION
     recorded_stamp = STAMP(last_incarnation, 0);
#endif
     registration_stamp[start] = 0;
     if
     :: IS_CURRENT(start) -> assert(is_marked || !needs_mark); incarnation = last_incarnation; phase = REGISTERED
     :: else
     fi
  :: !IS_IN_ORDER(start) && IS_CURRENT(start) -> expected_incarnation[start] = last_incarnation
  :: else -> registration_stamp[start] = 0
  fi
}

inline restore_image(image_incarnation, image_position) {
  saved_incarnation = image_incarnation; position = image_position; synced_position = position;
  start_stamp = 0; is_damaged = false; has_had_image = true;
  needs_mark = STAMP(saved_incarnation, position) < recorded_stamp
}

#if defined(MUTATION_REPORT_UNSYNCED_POSITION)
#define REPORTED_POSITION position
#elif defined(MUTATION_NO_SYNC_AT_START)
#define REPORTED_POSITION (start_count > 0 -> position : synced_position)
#else
#define REPORTED_POSITION synced_position
#endif

#define ACTION(guard, effect) :: d_step { guard -> effect }
#define REGISTRATION_ACTION(start) ACTION(start <= MAX_RESTARTS && registration_stamp[start % (MAX_RESTARTS + 1)] != 0, deliver_registration(start))

inline check_verdicts() {
end:
  do
  ACTION(phase == SERVING && position < MAX_LOG_LENGTH, position++)
  ACTION(phase == SERVING, synced_position = position)
  ACTION(phase == SERVING, heartbeat_stamp = STAMP(saved_incarnation, REPORTED_POSITION))
  ACTION(heartbeat_stamp > recorded_stamp, recorded_stamp = heartbeat_stamp)
  ACTION(phase != DOWN, phase = DOWN)
  ACTION(position > synced_position || phase != DOWN, phase = DOWN; position = synced_position)
  ACTION(phase == DOWN && synced_position > 0 && !needs_mark, synced_position--; position = synced_position; is_damaged = true)
  ACTION(phase == DOWN && !has_had_image && synced_position > 0, restore_image(saved_incarnation, synced_position - 1))
  ACTION(phase == DOWN && !has_had_image && saved_incarnation > 1, restore_image(1, synced_position))
  ACTION(phase == DOWN && start_count < MAX_RESTARTS, start_node())
  REGISTRATION_ACTION(1) REGISTRATION_ACTION(2) REGISTRATION_ACTION(3) REGISTRATION_ACTION(4)
  ACTION(phase == REGISTERED, saved_incarnation = incarnation; phase = SERVING)
  ACTION(phase == SERVING && incarnation == last_incarnation, is_marked = false; needs_mark = false)
  od
}

/* Position 1 has every acknowledged write, and position 2 also an uncommitted entry. */
inline check_witnesses() {
  byte member, reply_count, unmarked_count, intact_count, undetected_count, highest, highest_unmarked, reply_position;
  bool is_old, is_detected, is_promoted;
  for (member : 1 .. 3) {
    if
    :: skip /* The member does not reply. */
    :: if
       :: is_old = false; is_detected = false; intact_count++
       :: is_old = true; is_detected = false; undetected_count++
       :: is_old = true; is_detected = true
       fi;
       if
       :: is_old -> reply_position = 0
       :: reply_position = 1
       :: reply_position = 2
       fi;
       reply_count++;
       unmarked_count = unmarked_count + !is_detected;
       highest = (reply_position > highest -> reply_position : highest);
       highest_unmarked = (!is_detected && reply_position > highest_unmarked -> reply_position : highest_unmarked)
    fi
  }
#if defined(MUTATION_ONLY_MARKED_WITNESSES)
  is_promoted = reply_count >= 2;
#elif defined(MUTATION_EXCLUDE_MARKED_WITNESSES)
  is_promoted = unmarked_count >= 2;
#elif defined(MUTATION_EXCLUDE_MARKED_CANDIDATES)
  is_promoted = reply_count >= 2 && unmarked_count > 0 && highest_unmarked == highest;
#else
  is_promoted = reply_count >= 2 && unmarked_count > 0;
#endif
  /* Only an old disk that was not detected can cause a loss. */
  assert(!is_promoted || highest > 0 || undetected_count > 0);
  /* Two replies suffice if one is from an intact disk. */
  assert(is_promoted || reply_count < 2 || intact_count == 0)
}

active proctype run_checks() {
  if
  :: true -> check_verdicts()
  :: true -> check_witnesses()
  fi
}
