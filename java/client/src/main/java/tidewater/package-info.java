/** A client of Tidewater. Start with {@link tidewater.Client}. */
package tidewater;
