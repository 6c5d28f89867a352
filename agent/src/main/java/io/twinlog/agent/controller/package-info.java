/** Twinlog in a controller: stores the links, creates copies, raises epochs and guards changes. */
package io.twinlog.agent.controller;
