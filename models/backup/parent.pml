/*
 * Collection when cuts name a parent. collection.pml deletes whatever no root refers to. The real collector reads only
 * the discarded cuts and their two retained neighbours, which is right only if the cuts that list an object are
 * consecutive. So it treats each ancestor of a retained cut as retained, and each ancestor of a discarded cut as discarded.
 * Sets of cuts and of objects are bit masks. Cut N uploads object N.
 *
 * Assertions:
 *   is_restorable  each listed cut, and the newest one, has its own objects and those of its ancestors
 *   is_reclaimed   after a collection, only such objects and those of the catalog's parent exist
 *
 * Mutants (../check.sh runs all of them):
 *   -DNO_RETAINED_ANCESTORS   the ancestors of a retained cut are not retained
 *   -DONLY_DIRECT_PARENT      a parent is retained, but not its own parent
 *   -DNO_CATALOG_ROOT         the source of a restore is unprotected between the end of its hold and the first cut
 *   -DANCESTORS_AS_OWN        a discarded cut's inherited objects are checked only against its own neighbours
 *   -DNO_DISCARDED_ANCESTORS  an ancestor is not collected with its last descendant
 *   -DFORGET_UNUSED_PARENT    a parent that no cut has named is never collected
 * -DCHECK_REACHABILITY asserts that no listed cut has two ancestors that are both deleted.
 *
 * Abstractions: one shard, and atomic publication, which collection.pml refines. A collection deletes at any time
 * after its plan, as that of a deposed coordinator does.
 */
#define CUT_COUNT 5
#define BIT(number) (1 << (number))
#define HAS(set, number) (((set) & BIT(number)) != 0)

/* The repository. discarded has the cuts whose manifests wait for a collection. */
byte objects = 1, listed = 1, discarded, newest;
byte own_objects[CUT_COUNT], parents[CUT_COUNT], ancestors[CUT_COUNT];

/* The catalog: what the next cut builds on. */
byte chain = 1, parent, lineage, held;
bool is_parent_named;

byte planned_objects, planned_cuts;
hidden byte position, other, roots, retained, garbage, needed, is_restorable, is_reclaimed, is_unreached;

inline add_ancestors(set, is_transitive) {
  roots = set;
  for (position : 0 .. CUT_COUNT - 1) { set = set | (HAS(roots, position) -> (is_transitive -> ancestors[position] : parents[position]) : 0) }
}

inline release_parent() {
#ifndef FORGET_UNUSED_PARENT
  discarded = discarded | (is_parent_named -> 0 : parent);
  planned_cuts = planned_cuts & ~(is_parent_named -> 0 : parent);
#endif
  chain = 0; parent = 0; lineage = 0; is_parent_named = false
}

inline list_needed_objects(set) {
  retained = set;
  add_ancestors(retained, true);
  needed = 0;
  for (position : 0 .. CUT_COUNT - 1) { needed = needed | (HAS(retained, position) -> own_objects[position] : 0) }
}

inline plan_collection() {
  retained = listed | BIT(newest);
#ifndef NO_CATALOG_ROOT
  retained = retained | parent;
#endif
#if defined(ONLY_DIRECT_PARENT)
  add_ancestors(retained, false);
#elif !defined(NO_RETAINED_ANCESTORS)
  add_ancestors(retained, true);
#endif
  planned_cuts = discarded; needed = discarded;
#if !defined(NO_DISCARDED_ANCESTORS) && !defined(ANCESTORS_AS_OWN)
  add_ancestors(needed, true);
#endif
  for (position : 0 .. CUT_COUNT - 1) {
    garbage = own_objects[position];
#ifdef ANCESTORS_AS_OWN
    for (other : 0 .. CUT_COUNT - 1) { garbage = garbage | (HAS(ancestors[position], other) -> own_objects[other] : 0) }
#endif
    roots = 0;
    for (other : 0 .. position) { roots = (HAS(retained, other) -> own_objects[other] : roots) }
    garbage = garbage & ~roots;
    roots = 0;
    for (other : position .. CUT_COUNT - 1) { roots = (roots == 0 && HAS(retained, other) -> own_objects[other] : roots) }
    planned_objects = planned_objects | (HAS(needed, position) -> garbage & ~roots : 0)
  }
  skip
}

active proctype run_cluster() {
  byte cut;
  own_objects[0] = 1;
  do
  :: d_step { newest < CUT_COUNT - 1 ->
       discarded = discarded | (BIT(newest) & ~listed);
       planned_cuts = planned_cuts & ~BIT(newest);
       newest++;
       chain = chain | BIT(newest); objects = objects | BIT(newest); listed = listed | BIT(newest);
       own_objects[newest] = chain; parents[newest] = parent; ancestors[newest] = lineage; is_parent_named = true }
  /* The next cut has a new base. */
  :: d_step { release_parent() }
  :: atomic { select(cut : 0 .. 4);
       if
       :: HAS(listed & ~held, cut) -> listed = listed & ~BIT(cut); discarded = discarded | BIT(cut); planned_cuts = planned_cuts & ~BIT(cut)
       :: HAS(listed, cut) && held == 0 -> held = BIT(cut)
       /* The restore switches, and ends its hold. */
       :: HAS(held, cut) -> release_parent(); parent = held; lineage = held | ancestors[cut]; held = 0
       :: else
       fi;
       cut = 0 }
  :: d_step { planned_cuts == 0 && planned_objects == 0 && discarded != 0 -> plan_collection() }
  :: d_step { objects = objects & ~planned_objects; discarded = discarded & ~planned_cuts; planned_objects = 0; planned_cuts = 0 }
  :: d_step {
       list_needed_objects(listed | BIT(newest));
       is_restorable = (needed & ~objects) == 0;
       assert(is_restorable);
       list_needed_objects(listed | BIT(newest) | parent);
       is_reclaimed = discarded != 0 || (objects & ~needed) == 0;
#ifndef ANCESTORS_AS_OWN
       assert(is_reclaimed);
#endif
#ifdef CHECK_REACHABILITY
       is_unreached = !(HAS(listed, newest) && ancestors[newest] != parents[newest] && (ancestors[newest] & (listed | discarded)) == 0);
       assert(is_unreached);
#endif
     }
  od
}
