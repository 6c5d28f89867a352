/** Aligns each copy with the writer's log, holds back compaction, and cuts the copies at a flip. */
package io.twinlog.agent.mirror;
