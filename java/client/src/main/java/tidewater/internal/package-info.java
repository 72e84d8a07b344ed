/**
 * Connections, calls and watches. Not for programs: anything here may change.
 *
 * <p>Unless a method says otherwise, it runs on its client's {@link tidewater.internal.Loop}.
 * Times are readings of {@code Time.now()}, and spans are in nanoseconds.
 */
package tidewater.internal;
